package io.blipdb.storage.rocks;

import java.util.concurrent.TimeUnit;

/**
 * The disk bandwidth and CPU that compaction may use until the next flush. Both follow the recent write rate, and grow
 * ever faster with the backlog, counted in files of level 0, so they settle near the least that keeps up.
 *
 * @param isDeferrable whether the backlog has room for the flushes of a blip
 */
record BackgroundBudget(long bytesPerSecond, double coreCount, boolean isDeferrable) {
    static final BackgroundBudget UNLIMITED = new BackgroundBudget(16L << 30, Double.POSITIVE_INFINITY, false);

    static final long MIN_BYTES_PER_SECOND = 1 << 20;

    /** A backlog is compacted even if almost nothing is written. */
    private static final double MIN_WRITE_BYTES_PER_SECOND = 8e6;

    private static final double MIN_CORE_COUNT = 0.1;

    /** At this write rate, the compactions of the on-sale need about one core of a saturated machine. */
    private static final double WRITE_BYTES_PER_CORE_SECOND = 40e6;

    /** About twice the write amplification. */
    private static final int WRITE_RATE_FACTOR = 3;

    private static final double FILES_PER_FIRST_DOUBLING = 12;

    /** Above the backlog of a steady peak load, and several flushes below the slowdown of writes. */
    private static final int MAX_DEFERRABLE_FILE_COUNT = 30;

    /** An idle period before a flush says nothing about the current write rate. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final double MIN_ADJUSTMENT = 0.25;
    private static final double MAX_ADJUSTMENT = 1.25;

    static BackgroundBudget of(long flushedBytes, long intervalNanos, int backlogFileCount) {
        double writeRate = 1e9 * flushedBytes / Math.clamp(intervalNanos, 1, MAX_INTERVAL_NANOS);
        int waitingFileCount = Math.max(0, backlogFileCount - RocksSettings.LEVEL0_COMPACTION_FILE_COUNT);
        double growth = Math.pow(2, Math.pow(waitingFileCount / FILES_PER_FIRST_DOUBLING, 3));
        double bytesPerSecond = growth * WRITE_RATE_FACTOR * Math.max(MIN_WRITE_BYTES_PER_SECOND, writeRate);
        return new BackgroundBudget(
                (long) Math.min((double) UNLIMITED.bytesPerSecond, bytesPerSecond),
                growth * Math.max(MIN_CORE_COUNT, writeRate / WRITE_BYTES_PER_CORE_SECOND),
                backlogFileCount <= MAX_DEFERRABLE_FILE_COUNT);
    }

    /** Returns the next limit, given that compaction took {@code usedCoreCount} at {@code limitBytesPerSecond}. */
    long adjustLimit(long limitBytesPerSecond, double usedCoreCount) {
        double adjustment = Math.clamp(coreCount / usedCoreCount, MIN_ADJUSTMENT, MAX_ADJUSTMENT);
        return Math.clamp((long) (adjustment * limitBytesPerSecond), MIN_BYTES_PER_SECOND, bytesPerSecond);
    }
}
