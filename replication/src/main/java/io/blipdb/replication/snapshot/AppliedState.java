package io.blipdb.replication.snapshot;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.ConflictWindow;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the applier shows to transactions: the latest snapshot and the certification window, which is at or ahead of
 * it. It also holds the waits for a seqno, and fails them when the node leaves the primary component. Thread-safe.
 */
public final class AppliedState implements AutoCloseable {
    private record SeqnoWait(long seqno, List<Waiter> waiters, Runnable onApplied) {}

    private final Queue<SeqnoWait> waits = new PriorityQueue<>(Comparator.comparingLong(SeqnoWait::seqno));
    private volatile SharedSnapshot latest;
    private volatile ConflictWindow window;
    private volatile boolean primary;
    private volatile boolean closed;
    private volatile long primaryLossCount;

    public AppliedState(SharedSnapshot snapshot, ConflictWindow window) {
        this.latest = snapshot;
        this.window = window;
    }

    public static TransactionException createNotPrimaryException() {
        return new TransactionException(
                TransactionException.Reason.NOT_PRIMARY, "The node is outside the primary component");
    }

    /** Returns the latest snapshot, which the caller closes. */
    public SharedSnapshot acquireSnapshot() {
        while (!closed) {
            SharedSnapshot snapshot = latest;
            if (snapshot.tryRetain()) {
                return snapshot;
            }
        }
        throw createNotPrimaryException();
    }

    public long getAppliedSeqno() {
        return latest.getSeqno();
    }

    public long getCatalogVersion() {
        return latest.getCatalogVersion();
    }

    public int getClusterVersion() {
        return latest.getClusterVersion();
    }

    public ConflictWindow getWindow() {
        return window;
    }

    public long getPrimaryLossCount() {
        return primaryLossCount;
    }

    public synchronized void countPrimaryLoss() {
        primaryLossCount++;
    }

    /** Returns whether transactions can run: the node is in the primary component, and does not await an upgrade. */
    public boolean isPrimary() {
        return primary && hasCurrentVersion();
    }

    /** Returns whether the node is in the primary component, at whatever cluster version. */
    public boolean isInPrimaryComponent() {
        return primary;
    }

    /** Below the version of this release the node votes and applies, but runs no transaction. */
    public boolean hasCurrentVersion() {
        return getClusterVersion() == VersionRange.CURRENT_VERSION;
    }

    /** Returns the failure of a transaction while {@link #isPrimary} is false. */
    public TransactionException createRefusal() {
        return hasCurrentVersion()
                ? createNotPrimaryException()
                : new TransactionException(
                        TransactionException.Reason.NOT_PRIMARY,
                        ("The node is upgraded, but the cluster still has version %d; it serves clients once all members"
                                        + " of the earlier release are stopped")
                                .formatted(getClusterVersion()));
    }

    /** Returns a future that completes on {@code executor} once {@code seqno} is applied, or is already complete. */
    public CompletableFuture<@Nullable Void> awaitSeqno(long seqno, Executor executor) {
        var waiter = new Waiter(seqno <= getAppliedSeqno() ? Runnable::run : executor);
        try (var completions = new CompletionBatch()) {
            awaitSeqno(seqno, List.of(waiter), () -> {}, completions);
        }
        return waiter.future();
    }

    /**
     * Completes {@code waiters} once {@code seqno} is applied, through {@code completions} if it already is. {@code
     * onApplied} runs before that, under this object's monitor.
     */
    synchronized void awaitSeqno(long seqno, List<Waiter> waiters, Runnable onApplied, CompletionBatch completions) {
        if (!primary) {
            completions.addCompletions(waiters, createNotPrimaryException());
        } else if (seqno <= latest.getSeqno()) {
            onApplied.run();
            completions.addCompletions(waiters, null);
        } else {
            waits.add(new SeqnoWait(seqno, waiters, onApplied));
        }
    }

    /** Takes over the caller's reference to {@code snapshot}. The window changes only with a full copy. */
    public void publishSnapshot(SharedSnapshot snapshot, ConflictWindow currentWindow, CompletionBatch completions) {
        SharedSnapshot previous = latest;
        synchronized (this) {
            window = currentWindow;
            latest = snapshot;
            while (!waits.isEmpty() && waits.element().seqno() <= snapshot.getSeqno()) {
                SeqnoWait wait = waits.remove();
                wait.onApplied().run();
                completions.addCompletions(wait.waiters(), null);
            }
        }
        previous.close();
    }

    public synchronized void setPrimary(boolean primary, CompletionBatch completions) {
        if (!primary) {
            countPrimaryLoss();
        }
        this.primary = primary;
        while (!primary && !waits.isEmpty()) {
            completions.addCompletions(waits.remove().waiters(), createNotPrimaryException());
        }
    }

    /** Releases the latest snapshot. The applier must have stopped. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            latest.close();
        }
    }
}
