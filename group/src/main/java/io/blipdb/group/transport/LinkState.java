package io.blipdb.group.transport;

/** One direction of a direct link, as its receiver sees it. */
public enum LinkState {
    UP,
    /** Carries traffic, but stalled recently, as a lossy or flapping link does. Used only if no other route exists. */
    UNSTABLE,
    SILENT
}
