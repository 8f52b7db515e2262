package io.blipdb.storage.rocks;

import java.util.concurrent.TimeUnit;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Spreads flushes and compactions over time. At full speed they take whole cores for many seconds, and their writes
 * delay the fsync of the group log. The limit follows the recent write rate, and grows exponentially with the files that
 * wait in level 0, so it settles at the lowest rate that keeps up. See {@code journal/store-compaction.md}.
 */
final class BackgroundRateLimit implements AutoCloseable {
    static final long MIN_BYTES_PER_SECOND = 8 << 20;
    static final long MAX_BYTES_PER_SECOND = 16L << 30;

    /** Somewhat below the write amplification. */
    private static final double WRITE_RATE_FACTOR = 1.5;

    private static final double FILES_PER_DOUBLING = 4;

    /** An idle period before a flush says nothing about the current write rate. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long REFILL_PERIOD_MICROS = 5_000;

    private final RateLimiter limiter = new RateLimiter(MAX_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    private long lastFlushNanos = System.nanoTime();

    static long computeBytesPerSecond(long flushedBytes, long intervalNanos, int level0FileCount) {
        double writeRate = 1e9 * flushedBytes / Math.clamp(intervalNanos, 1, MAX_INTERVAL_NANOS);
        int waitingFileCount = Math.max(0, level0FileCount - RocksSettings.LEVEL0_COMPACTION_FILE_COUNT);
        double baseRate = Math.max(MIN_BYTES_PER_SECOND, WRITE_RATE_FACTOR * writeRate);
        return (long) Math.min(MAX_BYTES_PER_SECOND, baseRate * Math.pow(2, waitingFileCount / FILES_PER_DOUBLING));
    }

    Options applyTo(Options options) {
        return options.setRateLimiter(limiter);
    }

    /** Sets the limit that holds until the next flush. There is none if the previous flush is still running. */
    void recordFlush(RocksDB rocks, long flushedBytes) throws RocksDBException {
        long nowNanos = System.nanoTime();
        int level0FileCount = Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
        limiter.setBytesPerSecond(
                rocks.getLongProperty("rocksdb.num-immutable-mem-table") > 0
                        ? MAX_BYTES_PER_SECOND
                        : computeBytesPerSecond(flushedBytes, nowNanos - lastFlushNanos, level0FileCount));
        lastFlushNanos = nowNanos;
    }

    void removeLimit() {
        limiter.setBytesPerSecond(MAX_BYTES_PER_SECOND);
    }

    /** Removes the limit first, because closing a database waits for its running flush. */
    @Override
    public void close() {
        removeLimit();
        limiter.close();
    }
}
