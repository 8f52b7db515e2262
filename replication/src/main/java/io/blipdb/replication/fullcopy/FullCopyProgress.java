package io.blipdb.replication.fullcopy;

/** How much of the current or last full copy this node has received. */
public record FullCopyProgress(long receivedBytes, long totalBytes) {
    static final FullCopyProgress NONE = new FullCopyProgress(0, 0);
}
