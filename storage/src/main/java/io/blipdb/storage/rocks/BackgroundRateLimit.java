package io.blipdb.storage.rocks;

import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Limits flushes and compactions to a multiple of the recent write rate. At full speed they take whole cores, and their
 * writes delay the fsync of the group log. The limit is lifted while they are behind.
 */
final class BackgroundRateLimit implements AutoCloseable {
    private static final long MIN_BYTES_PER_SECOND = 16 << 20;
    private static final long MAX_BYTES_PER_SECOND = 16L << 30;

    /** About three times the write amplification. */
    private static final int WRITE_RATE_FACTOR = 10;

    private static final long REFILL_PERIOD_MICROS = 10_000;

    private final RateLimiter limiter = new RateLimiter(MAX_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    private long lastFlushNanos = System.nanoTime();

    static boolean isBehind(RocksDB rocks) throws RocksDBException {
        return rocks.getLongProperty("rocksdb.num-immutable-mem-table") > 0
                || Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"))
                        >= RocksSettings.LEVEL0_COMPACTION_FILE_COUNT * 3 / 2;
    }

    Options applyTo(Options options) {
        return options.setRateLimiter(limiter);
    }

    /** Sets the limit that holds until the next flush. */
    void recordFlush(long flushedBytes, boolean behind) {
        long nowNanos = System.nanoTime();
        long bytesPerSecond = (long) (1e9 * WRITE_RATE_FACTOR * flushedBytes / (nowNanos - lastFlushNanos));
        lastFlushNanos = nowNanos;
        limiter.setBytesPerSecond(
                behind ? MAX_BYTES_PER_SECOND : Math.clamp(bytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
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
