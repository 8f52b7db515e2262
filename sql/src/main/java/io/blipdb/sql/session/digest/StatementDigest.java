package io.blipdb.sql.session.digest;

import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The totals of the statements that differ only in their literals. Thread-safe, and event loops seldom share a write. */
public final class StatementDigest {
    private static final long LAST_SEEN_RESOLUTION_NANOS = 100_000_000;

    private final Instant firstSeen = Instant.now();
    private final LongAdder executionCount = new LongAdder();
    private final LongAdder totalNanos = new LongAdder();
    private final LongAdder errorCount = new LongAdder();
    private final LongAdder warningCount = new LongAdder();
    private final LongAdder affectedRowCount = new LongAdder();
    private final LongAdder sentRowCount = new LongAdder();
    private final AtomicLong maxNanos = new AtomicLong();
    private final ConflictHistory conflictHistory = new ConflictHistory();
    private volatile long lastSeenNanos;

    StatementDigest(long nowNanos) {
        lastSeenNanos = nowNanos;
    }

    public void recordExecution(long startNanos, long endNanos) {
        long elapsedNanos = endNanos - startNanos;
        executionCount.increment();
        totalNanos.add(elapsedNanos);
        if (elapsedNanos > maxNanos.get()) {
            maxNanos.accumulateAndGet(elapsedNanos, Math::max);
        }
        if (endNanos - lastSeenNanos > LAST_SEEN_RESOLUTION_NANOS) {
            lastSeenNanos = endNanos;
        }
    }

    public ConflictHistory getConflictHistory() {
        return conflictHistory;
    }

    public void recordError() {
        errorCount.increment();
    }

    public void recordResult(long affectedRows, long sentRows, long warnings) {
        addUnlessZero(affectedRowCount, affectedRows);
        addUnlessZero(sentRowCount, sentRows);
        addUnlessZero(warningCount, warnings);
    }

    long getLastSeenNanos() {
        return lastSeenNanos;
    }

    DigestSummary createSummary(@Nullable String database, @Nullable String text) {
        return new DigestSummary(
                database,
                text,
                executionCount.sum(),
                totalNanos.sum(),
                maxNanos.get(),
                errorCount.sum(),
                warningCount.sum(),
                affectedRowCount.sum(),
                sentRowCount.sum(),
                firstSeen,
                Instant.now().minusNanos(System.nanoTime() - lastSeenNanos));
    }

    private static void addUnlessZero(LongAdder total, long value) {
        if (value != 0) {
            total.add(value);
        }
    }
}
