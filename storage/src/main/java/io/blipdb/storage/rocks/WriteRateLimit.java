package io.blipdb.storage.rocks;

/**
 * Slows writes gradually while compaction is behind. RocksDB's own slowdown ignores ingested files, and its stop lasts
 * for a whole compaction, which is long enough to take a node out of the primary component.
 */
final class WriteRateLimit {
    private static final long MIN_LOW_SPACE_BYTES_PER_SECOND = 8 << 20;

    /** About the duration of a compaction of level 0, which frees the space that the backlog takes. */
    private static final int HEADROOM_SECONDS = 20;

    private static final double START_BYTES_PER_SECOND = 64e6;
    private static final double FILES_PER_HALVING = 2;
    private static final long MIN_BYTES_PER_SECOND = 1 << 20;

    private WriteRateLimit() {}

    static long computeBytesPerSecond(int level0FileCount) {
        if (level0FileCount < RocksSettings.LEVEL0_SLOWDOWN_FILE_COUNT) {
            return Long.MAX_VALUE;
        }
        double halvingCount = (level0FileCount - RocksSettings.LEVEL0_SLOWDOWN_FILE_COUNT) / FILES_PER_HALVING;
        return Math.max(MIN_BYTES_PER_SECOND, (long) (START_BYTES_PER_SECOND / Math.pow(2, halvingCount)));
    }

    /** Returns the limit while the backlog of compaction threatens the free space, of which {@code headroomBytes} remain. */
    static long computeLowSpaceBytesPerSecond(long headroomBytes) {
        return Math.max(MIN_LOW_SPACE_BYTES_PER_SECOND, headroomBytes / HEADROOM_SECONDS);
    }
}
