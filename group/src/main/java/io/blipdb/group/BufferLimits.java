package io.blipdb.group;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Divides {@code totalBytes} of heap among the buffers of log entries. A full buffer loses nothing: its entries are
 * fetched from a peer or read from the log again.
 */
public record BufferLimits(long totalBytes) {
    /** Larger buffers gain nothing. */
    public static final BufferLimits MAX = new BufferLimits(256L << 20);

    private static final int UNIT_COUNT = 16;

    public BufferLimits {
        checkArgument(totalBytes > 0, "totalBytes must be positive, got %s", totalBytes);
    }

    /** Fragments that wait for the sequencer's references to them. */
    public long getPayloadCacheBytes() {
        return getShareBytes(1);
    }

    /** Entries that wait for their fragments. */
    public long getUnresolvedBytes() {
        return getShareBytes(1);
    }

    /** Entries that the sequencer has not sent yet. The queues of all peers share their frames. */
    public long getUnsentBytes() {
        return getShareBytes(2);
    }

    /** Entries that have arrived before their predecessors. */
    public long getReorderBytes() {
        return getShareBytes(4);
    }

    /** A member with a stalled disk keeps delivering from memory until this much is waiting to be written. */
    public long getUnsyncedBytes() {
        return getShareBytes(4);
    }

    /** The newest synced entries. Older ones come from the page cache, which costs the garbage collector nothing. */
    public long getLogTailBytes() {
        return getShareBytes(2);
    }

    /** Entries that have been delivered, but not applied. */
    public long getDeliveredBytes() {
        return getShareBytes(2);
    }

    private long getShareBytes(int unitCount) {
        return totalBytes / UNIT_COUNT * unitCount;
    }
}
