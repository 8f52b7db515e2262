package io.blipdb.storage.rocks;

import com.google.common.annotations.VisibleForTesting;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds compaction to its {@link BackgroundBudget}. At full speed it takes whole cores for many seconds, and its writes
 * delay the fsync of the group log. RocksDB can limit only bytes, and a byte of index entries costs ten times the CPU
 * of a byte of wide rows, so the limit is adjusted to the measured CPU time. See {@code journal/store-compaction.md}.
 */
final class BackgroundRateLimit implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundRateLimit.class);
    private static final long MAX_COUNTED_FILE_BYTES = 128 << 20;
    private static final long REFILL_PERIOD_MICROS = 5_000;
    private static final long ADJUSTMENT_INTERVAL_MILLIS = 100;

    private final RateLimiter limiter =
            new RateLimiter(BackgroundBudget.UNLIMITED.bytesPerSecond(), REFILL_PERIOD_MICROS);
    private final CompactionCpuMeter cpuMeter = new CompactionCpuMeter(Path.of("/proc/self/task"));
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("store-pacer").factory());
    private final BooleanSupplier deferralCondition;
    private BackgroundBudget budget = BackgroundBudget.UNLIMITED;

    /** The limit that meets {@link #budget}. A deferral leaves it unchanged, so compaction resumes at its earlier pace. */
    private long limitBytesPerSecond = budget.bytesPerSecond();

    private volatile boolean isDeferralRequested;
    private long lastFlushNanos = System.nanoTime();
    private long lastAdjustmentNanos = lastFlushNanos;
    private long lastWrittenBytes;
    private long baseLevelTargetBytes;
    private boolean timerStarted;
    private volatile int level0FileCount;

    /** A deferral takes effect only while {@code deferralCondition} holds, which the timer's thread evaluates. */
    BackgroundRateLimit(BooleanSupplier deferralCondition) {
        this.deferralCondition = deferralCondition;
    }

    static boolean isFlushingMemtable(RocksDB rocks) throws RocksDBException {
        return rocks.getLongProperty("rocksdb.num-immutable-mem-table") > 0;
    }

    Options applyTo(Options options) {
        baseLevelTargetBytes = options.maxBytesForLevelBase();
        return options.setRateLimiter(limiter);
    }

    /** Sets the budget that holds until the next flush. There is no limit if the previous flush is still running. */
    void recordFlush(RocksDB rocks, long flushedBytes) throws RocksDBException {
        long intervalNanos = System.nanoTime() - lastFlushNanos;
        lastFlushNanos += intervalNanos;
        level0FileCount = readLevel0FileCount(rocks);
        if (isFlushingMemtable(rocks)) {
            removeLimit();
        } else {
            int backlogFileCount =
                    Math.max(level0FileCount, LevelSizes.measureBacklogFileCount(rocks, baseLevelTargetBytes));
            setBudget(BackgroundBudget.of(flushedBytes, intervalNanos, backlogFileCount));
        }
    }

    /** Level 0 grows only by a flush, so RocksDB is asked only while the last count calls for a limit. */
    long getMaxWriteBytesPerSecond(Database database) {
        if (level0FileCount >= RocksSettings.LEVEL0_SLOWDOWN_FILE_COUNT) {
            level0FileCount = database.execute(BackgroundRateLimit::readLevel0FileCount);
        }
        return WriteRateLimit.computeBytesPerSecond(level0FileCount);
    }

    /** Takes effect at the next adjustment. See {@code journal/background-work-during-blips.md}. */
    void setDeferred(boolean isDeferred) {
        isDeferralRequested = isDeferred;
    }

    @VisibleForTesting
    long getBytesPerSecond() {
        return limiter.getBytesPerSecond();
    }

    synchronized void removeLimit() {
        budget = BackgroundBudget.UNLIMITED;
        limitBytesPerSecond = budget.bytesPerSecond();
        limiter.setBytesPerSecond(limitBytesPerSecond);
    }

    /** Removes the limit first, because closing a database waits for its running flush. */
    @Override
    public void close() {
        timer.close();
        removeLimit();
        limiter.close();
    }

    /** The large files of a bulk load count as several, because the backlog's space and time follow its bytes. */
    private static int readLevel0FileCount(RocksDB rocks) throws RocksDBException {
        return Math.max(Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0")), (int)
                (LevelSizes.measureLevel0Bytes(rocks) / MAX_COUNTED_FILE_BYTES));
    }

    @VisibleForTesting
    synchronized void setBudget(BackgroundBudget nextBudget) {
        budget = nextBudget;
        limitBytesPerSecond = Math.min(limitBytesPerSecond, budget.bytesPerSecond());
        limiter.setBytesPerSecond(Math.min(limiter.getBytesPerSecond(), budget.bytesPerSecond()));
        if (!timerStarted) {
            timerStarted = true;
            var _ = timer.scheduleWithFixedDelay(
                    this::adjustLimitOrLog, 0, ADJUSTMENT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** An exception would cancel all further adjustments. */
    private void adjustLimitOrLog() {
        try {
            adjustLimit();
        } catch (RuntimeException failure) {
            LOGGER.error("Cannot adjust the rate limit of compactions", failure);
        }
    }

    @VisibleForTesting
    synchronized void adjustLimit() {
        boolean isDeferred = isDeferralRequested && budget.isDeferrable() && deferralCondition.getAsBoolean();
        long intervalNanos = Math.max(1, System.nanoTime() - lastAdjustmentNanos);
        lastAdjustmentNanos += intervalNanos;
        long writtenBytes = limiter.getTotalBytesThrough();
        if (writtenBytes != lastWrittenBytes) {
            lastWrittenBytes = writtenBytes;
            double usedCoreCount = (double) cpuMeter.pollCpuNanos() / intervalNanos;
            if (!isDeferred) {
                limitBytesPerSecond = budget.adjustLimit(limitBytesPerSecond, usedCoreCount);
            }
        }
        limiter.setBytesPerSecond(isDeferred ? BackgroundBudget.MIN_BYTES_PER_SECOND : limitBytesPerSecond);
    }
}
