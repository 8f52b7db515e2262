package io.blipdb.sql.session.digest;

import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The totals of the statements that differ only in their literals. Thread-safe, and event loops seldom share a write. */
public final class StatementDigest {
    private static final long LAST_SEEN_RESOLUTION_NANOS = 100_000_000;
    private static final int STRIPE_COUNT = 8;

    /** Two cache lines, so that no two stripes share one. */
    private static final int STRIPE_LENGTH = 16;

    private enum Total {
        EXECUTION_COUNT,
        ELAPSED_NANOS,
        MAX_NANOS,
        SENT_ROW_COUNT,
        EXAMINED_ROW_COUNT,
        AFFECTED_ROW_COUNT,
        WARNING_COUNT,
        ERROR_COUNT
    }

    private final Instant firstSeen = Instant.now();

    /** Each thread adds to one stripe. A LongAdder for each total would cost a statement up to eight cache lines. */
    private final AtomicLongArray totals = new AtomicLongArray(STRIPE_COUNT * STRIPE_LENGTH);

    private final ConflictHistory conflictHistory = new ConflictHistory();
    private volatile long lastSeenNanos;

    StatementDigest(long nowNanos) {
        lastSeenNanos = nowNanos;
    }

    public void recordExecution(long startNanos, long endNanos) {
        addValue(Total.EXECUTION_COUNT, 1);
        extendExecution(startNanos, startNanos, endNanos);
    }

    /** Moves the end of an execution that has been recorded up to {@code recordedNanos}. */
    public void extendExecution(long startNanos, long recordedNanos, long endNanos) {
        long elapsedNanos = endNanos - startNanos;
        addValue(Total.ELAPSED_NANOS, endNanos - recordedNanos);
        if (elapsedNanos > totals.get(getIndex(Total.MAX_NANOS))) {
            totals.accumulateAndGet(getIndex(Total.MAX_NANOS), elapsedNanos, Math::max);
        }
        if (endNanos - lastSeenNanos > LAST_SEEN_RESOLUTION_NANOS) {
            lastSeenNanos = endNanos;
        }
    }

    public ConflictHistory getConflictHistory() {
        return conflictHistory;
    }

    public void recordError() {
        addValue(Total.ERROR_COUNT, 1);
    }

    public void recordResult(long affectedRows, long sentRows, long examinedRows, long warnings) {
        addValue(Total.EXAMINED_ROW_COUNT, examinedRows);
        addValue(Total.AFFECTED_ROW_COUNT, affectedRows);
        addValue(Total.SENT_ROW_COUNT, sentRows);
        addValue(Total.WARNING_COUNT, warnings);
    }

    long getLastSeenNanos() {
        return lastSeenNanos;
    }

    DigestSummary createSummary(@Nullable String database, @Nullable String text) {
        return new DigestSummary(
                database,
                text,
                streamStripes(Total.EXECUTION_COUNT).sum(),
                streamStripes(Total.ELAPSED_NANOS).sum(),
                streamStripes(Total.MAX_NANOS).max().orElseThrow(),
                streamStripes(Total.ERROR_COUNT).sum(),
                streamStripes(Total.WARNING_COUNT).sum(),
                streamStripes(Total.AFFECTED_ROW_COUNT).sum(),
                streamStripes(Total.SENT_ROW_COUNT).sum(),
                streamStripes(Total.EXAMINED_ROW_COUNT).sum(),
                firstSeen,
                Instant.now().minusNanos(System.nanoTime() - lastSeenNanos));
    }

    private void addValue(Total total, long value) {
        if (value != 0) {
            totals.addAndGet(getIndex(total), value);
        }
    }

    private LongStream streamStripes(Total total) {
        return IntStream.range(0, STRIPE_COUNT)
                .mapToLong(stripe -> totals.get(stripe * STRIPE_LENGTH + total.ordinal()));
    }

    private static int getIndex(Total total) {
        return (int) (Thread.currentThread().threadId() % STRIPE_COUNT) * STRIPE_LENGTH + total.ordinal();
    }
}
