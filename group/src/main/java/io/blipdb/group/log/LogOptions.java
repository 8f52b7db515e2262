package io.blipdb.group.log;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Size limits of a {@link SegmentedLog}.
 *
 * @param segmentBytes the size of a segment file once the log is large; a small log uses smaller files
 * @param retentionBytes the disk budget, above which the oldest segments that are no longer needed are recycled
 * @param memoryTailBytes how much of the newest synced entries stays in memory
 */
public record LogOptions(int segmentBytes, long retentionBytes, long memoryTailBytes) {
    public static final int DEFAULT_SEGMENT_BYTES = 64 << 20;

    public LogOptions {
        checkArgument(segmentBytes >= 256, "segmentBytes must be at least 256: %s", segmentBytes);
    }
}
