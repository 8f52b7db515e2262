package io.blipdb.group.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Trades a little latency for CPU under load. On a fast network an unpaced event loop sends a packet per message, and
 * its system calls then take most of a core. But a pool of a few connections is bound by latency, so the loop is paced
 * only while the network, the disk or a shortage of CPU makes a broadcast slow anyway. See journal/group-batching.md.
 */
final class BatchingPolicy {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);

    /** Above what a few sequential clients reach, whose throughput is set by latency alone. */
    private static final double START_ENTRIES_PER_SECOND = 4_000;

    private static final double FULL_ENTRIES_PER_SECOND = 30_000;
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** Each iteration costs a packet per peer, so the interval grows in proportion above this number of peers. */
    private static final double BASE_PEER_COUNT = 4;

    private static final long START_LATENCY_NANOS = MILLISECONDS.toNanos(3);

    /** Pacing adds up to 2.5 intervals to the latency, so with a larger divisor it cannot sustain itself. */
    private static final long LATENCY_DIVISOR = 4;

    /**
     * Running totals at {@code nanos}.
     *
     * @param deliveredCount the local fragments that were delivered
     * @param latencySumNanos the sum of their times from submission to delivery
     */
    record Totals(long nanos, long committedSeqno, long deliveredCount, long latencySumNanos) {}

    private Totals sampleStart;

    /** The mean of the latest sample in which a local fragment was delivered. */
    private long latencyNanos;

    private long intervalNanos;

    BatchingPolicy(Totals initialTotals) {
        this.sampleStart = initialTotals;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    void updateInterval(Totals totals, int peerCount) {
        long elapsedNanos = totals.nanos() - sampleStart.nanos();
        if (elapsedNanos < SAMPLE_NANOS) {
            return;
        }
        long deliveredCount = totals.deliveredCount() - sampleStart.deliveredCount();
        if (deliveredCount > 0) {
            latencyNanos = (totals.latencySumNanos() - sampleStart.latencySumNanos()) / deliveredCount;
        }
        double entriesPerSecond = (totals.committedSeqno() - sampleStart.committedSeqno()) * 1e9 / elapsedNanos;
        double load =
                (entriesPerSecond - START_ENTRIES_PER_SECOND) / (FULL_ENTRIES_PER_SECOND - START_ENTRIES_PER_SECOND);
        double peerFactor = Math.clamp(peerCount / BASE_PEER_COUNT, 1, 2);
        long loadIntervalNanos = (long) (Math.clamp(load, 0, 1) * peerFactor * MAX_INTERVAL_NANOS);
        intervalNanos = Math.clamp((latencyNanos - START_LATENCY_NANOS) / LATENCY_DIVISOR, 0, loadIntervalNanos);
        sampleStart = totals;
    }
}
