package io.blipdb.group.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.state.NodeContext;

/**
 * Trades a little latency for CPU under load. On a fast network an unpaced event loop sends a packet per message, and
 * its system calls then take most of a core. See journal/group-batching.md.
 */
final class BatchingPolicy {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);

    /** Above what a few sequential clients reach, whose throughput is set by latency alone. */
    private static final double START_ENTRIES_PER_SECOND = 4_000;

    private static final double FULL_ENTRIES_PER_SECOND = 30_000;
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** Each iteration costs a packet per peer, so the interval grows in proportion above this number of peers. */
    private static final double BASE_PEER_COUNT = 4;

    private final NodeContext context;
    private long sampleNanos;
    private long sampleSeqno;
    private long intervalNanos;

    BatchingPolicy(NodeContext context) {
        this.context = context;
        this.sampleSeqno = context.replica().getCommitted().seqno();
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    void onTick() {
        long elapsedNanos = context.clock().getNowNanos() - sampleNanos;
        if (elapsedNanos < SAMPLE_NANOS) {
            return;
        }
        long seqno = context.replica().getCommitted().seqno();
        double entriesPerSecond = (seqno - sampleSeqno) * 1e9 / elapsedNanos;
        double load =
                (entriesPerSecond - START_ENTRIES_PER_SECOND) / (FULL_ENTRIES_PER_SECOND - START_ENTRIES_PER_SECOND);
        double peerFactor = Math.clamp(context.peers().getRemotes().size() / BASE_PEER_COUNT, 1, 2);
        intervalNanos = (long) (Math.clamp(load, 0, 1) * peerFactor * MAX_INTERVAL_NANOS);
        sampleNanos += elapsedNanos;
        sampleSeqno = seqno;
    }
}
