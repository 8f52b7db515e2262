package io.blipdb.server.node;

/**
 * Decides how far ahead of the heap, and how fast, {@link HeapPrefaulter} works. A thread that grows the heap beyond the
 * prefaulted pages allocates up to 32 MiB while it blocks safepoints and all other growth, which takes 130 ms on a new
 * virtual machine and replaces its sequencer. See journal/cold-nodes.md. Thread-safe.
 */
final class PrefaultPolicy {
    private static final long MAX_LEAD_BYTES = 1L << 30;

    /** Limits the thread to a tenth of a core. Unpaced, it took a core from the event loops for up to half a second. */
    private static final int PAUSE_PER_WORK_RATIO = 9;

    private long targetBytes;
    private long minLeadBytes;
    private long peakCommittedBytes;

    /** The goal stays within {@code newTargetBytes}, and otherwise leads the heap by at least {@code newMinLeadBytes}. */
    synchronized void setLimits(long newTargetBytes, long newMinLeadBytes) {
        targetBytes = newTargetBytes;
        minLeadBytes = newMinLeadBytes;
    }

    synchronized void recordCommittedBytes(long committedBytes) {
        peakCommittedBytes = Math.max(peakCommittedBytes, committedBytes);
    }

    /** Returns the size up to which the heap's file is to be allocated. */
    synchronized long getGoalBytes() {
        return Math.min(
                targetBytes, peakCommittedBytes + Math.min(Math.max(peakCommittedBytes, minLeadBytes), MAX_LEAD_BYTES));
    }

    /** Returns the pause after a page that took {@code workNanos}, which is 0 while the heap is close behind. */
    synchronized long computePauseNanos(long committedBytes, long prefaultedBytes, long workNanos) {
        long leadBytes = prefaultedBytes - committedBytes;
        boolean isUrgent = prefaultedBytes + HeapFile.HUGE_PAGE_BYTES <= getGoalBytes()
                && leadBytes < Math.min(minLeadBytes, MAX_LEAD_BYTES) * 3 / 4;
        return isUrgent ? 0 : PAUSE_PER_WORK_RATIO * workNanos;
    }
}
