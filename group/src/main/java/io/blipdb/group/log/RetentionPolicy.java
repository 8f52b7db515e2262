package io.blipdb.group.log;

import com.google.common.primitives.Longs;
import java.util.List;

/** Decides which of the oldest segments the log discards. The capacity is the log's size plus the free space. */
final class RetentionPolicy {
    /** Each new segment rewrites the manifest, which lists them all, so more would delay commits. */
    private static final int MAX_BACKLOG_SEGMENT_COUNT = 4096;

    /**
     * A volume without free space gives no full copy, so only the log can bring back a member that lacks its last
     * entries. A restart ends a segment early, so these are the new one, the last one and a full one.
     */
    private static final int MIN_SEGMENT_COUNT = 3;

    private final long retentionBytes;
    private final long minBudgetBytes;
    private long capacityBytes = Long.MAX_VALUE;
    private long backlogSeqno = Long.MAX_VALUE;
    private long memberSeqno = Long.MAX_VALUE;
    private long unarchivedSeqno = Long.MAX_VALUE;
    private long writeLimitSeqno;

    RetentionPolicy(LogOptions options) {
        retentionBytes = options.retentionBytes();
        minBudgetBytes = Math.min(retentionBytes, (long) MIN_SEGMENT_COUNT * options.segmentBytes());
    }

    void setCapacityBytes(long sizeBytes) {
        capacityBytes = sizeBytes;
    }

    void setBacklogSeqno(long seqno) {
        backlogSeqno = seqno;
    }

    void setMemberSeqno(long seqno) {
        memberSeqno = seqno;
    }

    void setUnarchivedSeqno(long seqno) {
        unarchivedSeqno = seqno;
    }

    /** Returns the first seqno to keep of {@code segments}, whose entries from {@code requiredSeqno} on must stay. */
    long findFirstSeqno(List<Segment> segments, long requiredSeqno) {
        long budgetBytes = Longs.max(
                minBudgetBytes,
                Math.min(getSpaceLimitBytes(), Math.max(retentionBytes, sumBacklogBytes(segments, backlogSeqno))),
                // A blip ends within the eviction timeout, so it may take more than a lasting backlog.
                Math.min(2 * getSpaceLimitBytes(), sumBacklogBytes(segments, memberSeqno)));
        long excessBytes = sumBytes(segments) - budgetBytes;
        int lastIndex = findSegmentIndex(segments, Math.min(requiredSeqno, unarchivedSeqno));
        int index = 0;
        while (excessBytes > 0 && index < lastIndex) {
            excessBytes -= segments.get(index++).sizeBytes();
        }
        return segments.get(index).firstSeqno();
    }

    /** Compactions make the free space fluctuate, so stopped writes resume only at two thirds of the limit. */
    long updateWriteLimitSeqno(List<Segment> segments) {
        writeLimitSeqno = Math.clamp(
                writeLimitSeqno, findBacklogLimitSeqno(segments, 1), findBacklogLimitSeqno(segments, 2.0 / 3));
        return writeLimitSeqno;
    }

    /**
     * Returns the lowest seqno at which a backlog may start to stay within {@code factor} times its limits. It omits the
     * first and the last segment of the backlog, which a current archive may also lack in part.
     */
    long findBacklogLimitSeqno(List<Segment> segments, double factor) {
        int lastIndex = segments.size() - 1;
        long sizeBytes = 0;
        for (int index = lastIndex - 1; index > 0; index--) {
            sizeBytes += segments.get(index).sizeBytes();
            if (lastIndex - index >= factor * MAX_BACKLOG_SEGMENT_COUNT || sizeBytes > factor * getSpaceLimitBytes()) {
                return segments.get(index).firstSeqno();
            }
        }
        return 0;
    }

    static long sumBytes(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::sizeBytes).sum();
    }

    private long getSpaceLimitBytes() {
        return capacityBytes / 4;
    }

    private static long sumBacklogBytes(List<Segment> segments, long seqno) {
        int index = Math.max(findSegmentIndex(segments, seqno), segments.size() - MAX_BACKLOG_SEGMENT_COUNT);
        return sumBytes(segments.subList(index, segments.size()));
    }

    /** Returns the index of the last segment that starts at or before {@code seqno}, or else 0. */
    private static int findSegmentIndex(List<Segment> segments, long seqno) {
        int index = segments.size() - 1;
        while (index > 0 && segments.get(index).firstSeqno() > seqno) {
            index--;
        }
        return index;
    }
}
