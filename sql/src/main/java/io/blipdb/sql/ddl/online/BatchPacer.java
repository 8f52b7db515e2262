package io.blipdb.sql.ddl.online;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;

/**
 * Gives a schema change the capacity that clients leave. It chooses the size of each batch and the pause after it. The
 * duty cycle halves in each interval with signs of overload and otherwise grows by a constant, as a congestion window
 * does. See {@code journal/online-schema-changes.md}.
 */
final class BatchPacer {
    /** Every node's applier spends about a millisecond on this many index entries, which commits then wait for. */
    static final int BUSY_ROW_COUNT = 1000;

    /** Without clients, larger batches amortize the barrier and the commit. */
    static final int IDLE_ROW_COUNT = 16_000;

    /** Also the apply lag that counts as overload. It exceeds the age of the peers' reports, which is up to 70 ms. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Far below the time after which another node takes over a change. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long TOLERATED_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final double MAX_CPU_LOAD = 0.8;

    /** A change ends even if the overload does not. */
    private static final double MIN_DUTY_CYCLE = 1.0 / 16;

    private static final double DUTY_CYCLE_INCREMENT = 1.0 / 32;

    private final LoadProbe probe;
    private final Ticker ticker;
    private double dutyCycle = 1;
    private long previousStatementCount;
    private long previousWritesetCount;
    private long lastClientActivityNanos;
    private long minWaitNanos = Long.MAX_VALUE;

    private long intervalStartNanos;
    private long intervalStartSeqno;
    private long intervalWaitNanos;
    private int intervalBatchCount;

    BatchPacer(LoadProbe probe, Ticker ticker) {
        this.probe = probe;
        this.ticker = ticker;
        previousStatementCount = probe.getStatementCount();
        previousWritesetCount = probe.getWritesetCount();
        lastClientActivityNanos = ticker.read() - INTERVAL_NANOS;
        startInterval();
    }

    int getMaxRowCount() {
        return hasActiveClients() || dutyCycle < 1 ? BUSY_ROW_COUNT : IDLE_ROW_COUNT;
    }

    /**
     * Records one committed batch, and returns the nanoseconds to pause before the next.
     *
     * @param waitNanos the part of {@code elapsedNanos} spent on the barrier and the commit. Clients wait in the same
     *     queues, so it stands for their latency.
     */
    long recordBatch(long elapsedNanos, long waitNanos) {
        detectClientActivity();
        minWaitNanos = Math.min(minWaitNanos, waitNanos);
        intervalWaitNanos += waitNanos;
        intervalBatchCount++;
        if (ticker.read() - intervalStartNanos >= INTERVAL_NANOS) {
            dutyCycle = Math.clamp(computeNextDutyCycle(), MIN_DUTY_CYCLE, 1);
            startInterval();
        }
        return Math.min((long) (elapsedNanos * (1 / dutyCycle - 1)), MAX_PAUSE_NANOS);
    }

    /** The batch itself is one writeset, so any further one is the write of a client on some node. */
    private void detectClientActivity() {
        long statementCount = probe.getStatementCount();
        long writesetCount = probe.getWritesetCount();
        if (statementCount > previousStatementCount || writesetCount > previousWritesetCount + 1) {
            lastClientActivityNanos = ticker.read();
        }
        previousStatementCount = statementCount;
        previousWritesetCount = writesetCount;
    }

    private boolean hasActiveClients() {
        return ticker.read() - lastClientActivityNanos < INTERVAL_NANOS;
    }

    private double computeNextDutyCycle() {
        boolean isCpuScarce = probe.measureCpuLoad() > MAX_CPU_LOAD;
        boolean isQueueing = intervalWaitNanos / intervalBatchCount > 2 * minWaitNanos + TOLERATED_QUEUEING_NANOS;
        boolean hasApplyLag = probe.getSlowestAppliedSeqno() < intervalStartSeqno;
        if (hasApplyLag || (hasActiveClients() && (isCpuScarce || isQueueing))) {
            return dutyCycle / 2;
        }
        return hasActiveClients() ? dutyCycle + DUTY_CYCLE_INCREMENT : dutyCycle * 2;
    }

    private void startInterval() {
        intervalStartNanos = ticker.read();
        intervalStartSeqno = probe.getAppliedSeqno();
        intervalWaitNanos = 0;
        intervalBatchCount = 0;
    }
}
