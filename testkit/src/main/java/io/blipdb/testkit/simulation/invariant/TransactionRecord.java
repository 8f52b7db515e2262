package io.blipdb.testkit.simulation.invariant;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.testkit.simulation.model.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What one client transaction sent and was told. A writer also inserts a marker row with its id. */
public final class TransactionRecord {
    /** What the client was told. */
    public enum Outcome {
        PENDING,
        COMMITTED,
        FAILED,
        UNKNOWN
    }

    /** A statement with its result, and the snapshot that the transaction had at its end. */
    public record Observation(Statement statement, Statement.Result result, long snapshotSeqno) {}

    /** A row that a locking read has returned to the client. */
    public record RowLock(int rowId, LockMode mode, long startNanos) {}

    private final int id;
    private final int nodeId;
    private final IsolationLevel isolationLevel;
    private final long startNanos;
    private final List<Observation> observations = new ArrayList<>();
    private final List<RowLock> rowLocks = new ArrayList<>();
    private long commitStartNanos;
    private long pauseEndNanos;
    private boolean writer;
    private boolean isChained;
    private Outcome outcome = Outcome.PENDING;
    private long endNanos;

    public TransactionRecord(int id, int nodeId, IsolationLevel isolationLevel, long startNanos) {
        this.id = id;
        this.nodeId = nodeId;
        this.isolationLevel = isolationLevel;
        this.startNanos = startNanos;
    }

    public int getId() {
        return id;
    }

    public int getNodeId() {
        return nodeId;
    }

    public IsolationLevel getIsolationLevel() {
        return isolationLevel;
    }

    /** Returns whether the last attempt has started to commit writes. */
    public boolean isWriter() {
        return writer;
    }

    public long getStartNanos() {
        return startNanos;
    }

    public Duration getLatency() {
        return Duration.ofNanos(endNanos - startNanos);
    }

    public List<Observation> getObservations() {
        return observations;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    public void addObservation(Observation observation) {
        observations.add(observation);
    }

    public List<RowLock> getRowLocks() {
        return rowLocks;
    }

    public long getCommitStartNanos() {
        return commitStartNanos;
    }

    public void recordCommitStart(long nowNanos) {
        commitStartNanos = nowNanos;
    }

    /** The client sends its next request at {@code resumeNanos}. */
    public void recordPause(long resumeNanos) {
        pauseEndNanos = resumeNanos;
    }

    boolean isPausedAt(long nowNanos) {
        return nowNanos < pauseEndNanos;
    }

    /** Declares that its result is shown only after its commit, and holds at the position of that instead of its snapshot. */
    public void markChained() {
        isChained = true;
    }

    public boolean isChained() {
        return isChained;
    }

    public void markWriter() {
        writer = true;
    }

    /** Forgets an attempt that the server retries, of which the client learns nothing. */
    public void discardAttempt() {
        isChained = false;
        observations.clear();
        writer = false;
    }

    public void recordOutcome(Outcome newOutcome, long nowNanos) {
        outcome = newOutcome;
        endNanos = nowNanos;
    }

    @Override
    public String toString() {
        return "transaction %d (node %d, started at %d ms, %s, %s, %s)"
                .formatted(id, nodeId, NANOSECONDS.toMillis(startNanos), isolationLevel, outcome, observations);
    }
}
