package io.blipdb.group;

/** The subsystem that a point-to-point message belongs to. */
public enum Channel {
    /** Small messages that never queue behind payloads. */
    LOCKS,
    /** Bulk data. The receiver should request chunks of about 256 KiB and bound how many are outstanding. */
    STATE_TRANSFER,
    /** Small messages of administrative commands. */
    ADMIN
}
