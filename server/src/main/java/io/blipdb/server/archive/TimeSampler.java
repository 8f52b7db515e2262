package io.blipdb.server.archive;

import com.google.common.collect.EvictingQueue;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.error.PeriodicTasks;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Creates the {@link TimeMark}s of a node. A periodic task continues while {@link TimeArchiver} waits for the archive, because
 * a restore refuses a time that is far from every mark.
 */
final class TimeSampler {
    /** An hour of marks. */
    static final int MAX_UNWRITTEN_COUNT = 36_000;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private final LongSupplier seqnoReader;
    private final Queue<TimeMark> marks = EvictingQueue.create(MAX_UNWRITTEN_COUNT);
    private long lastMarkNanos = System.nanoTime();

    /** {@code seqnoReader} returns a seqno that includes every acknowledged commit, or throws outside the primary component. */
    TimeSampler(LongSupplier seqnoReader) {
        this.seqnoReader = seqnoReader;
    }

    /** Returns false outside the primary component. */
    synchronized boolean tryAddMark() {
        long startMillis = System.currentTimeMillis();
        try {
            marks.add(new TimeMark(startMillis, seqnoReader.getAsLong(), System.currentTimeMillis() + 1));
            return true;
        } catch (TransactionException notPrimary) {
            return false;
        } finally {
            lastMarkNanos = System.nanoTime();
        }
    }

    synchronized void drainMarks(Queue<TimeMark> target) {
        target.addAll(marks);
        marks.clear();
    }

    void scheduleChecks(ScheduledExecutorService executor) {
        long intervalNanos = CHECK_INTERVAL.toNanos();
        PeriodicTasks.scheduleTask(
                executor, this::addMarkIfOverdue, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private synchronized void addMarkIfOverdue() {
        if (System.nanoTime() - lastMarkNanos >= CHECK_INTERVAL.toNanos()) {
            var _ = tryAddMark();
        }
    }
}
