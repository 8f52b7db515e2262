package io.blipdb.testkit.simulation.invariant;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Map;

/** What one client transaction saw, wrote and was told. A writer also inserts a marker row with its id. */
public final class TransactionRecord {
    /** What the client was told. */
    public enum Outcome {
        PENDING,
        COMMITTED,
        FAILED,
        UNKNOWN
    }

    /** Register values by index: those read, those written, and the guarded increments. */
    public record Effects(
            long snapshotSeqno, Map<Integer, Long> reads, Map<Integer, Long> writes, Map<Integer, Long> deltas) {}

    private final int id;
    private final int nodeId;
    private final boolean writer;
    private final long startNanos;
    private Effects effects = new Effects(0, Map.of(), Map.of(), Map.of());
    private Outcome outcome = Outcome.PENDING;
    private long endNanos;

    public TransactionRecord(int id, int nodeId, boolean writer, long startNanos) {
        this.id = id;
        this.nodeId = nodeId;
        this.writer = writer;
        this.startNanos = startNanos;
    }

    public int getId() {
        return id;
    }

    public int getNodeId() {
        return nodeId;
    }

    public boolean isWriter() {
        return writer;
    }

    public long getStartNanos() {
        return startNanos;
    }

    public Duration getLatency() {
        return Duration.ofNanos(endNanos - startNanos);
    }

    public Effects getEffects() {
        return effects;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    public void recordEffects(Effects newEffects) {
        effects = newEffects;
    }

    public void recordOutcome(Outcome newOutcome, long nowNanos) {
        outcome = newOutcome;
        endNanos = nowNanos;
    }

    @Override
    public String toString() {
        return "transaction %d (node %d, started at %d ms, %s, %s)"
                .formatted(id, nodeId, NANOSECONDS.toMillis(startNanos), outcome, effects);
    }
}
