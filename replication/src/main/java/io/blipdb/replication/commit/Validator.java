package io.blipdb.replication.commit;

import com.google.common.collect.Iterables;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.CatalogHistory;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.storage.CacheMissException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks at the origin that nothing committed since a snapshot conflicts with a transaction's accesses. */
public final class Validator {
    /** The result of {@link #tryValidate} when the work is too much for an event loop. */
    public static final long NEEDS_WORKER = -1;

    private static final int MAX_INLINE_LOOKUP_COUNT = 1024;
    private static final int MAX_COMPARISON_COUNT = 8;

    private final AppliedState appliedState;
    private final Supplier<CatalogHistory> catalogHistory;
    private final DeltaEvaluator rowFormat;
    private final ContentionTracker contention;
    private final Executor workerExecutor;
    private final Counters counters;

    public Validator(
            AppliedState appliedState,
            Supplier<CatalogHistory> catalogHistory,
            DeltaEvaluator rowFormat,
            ContentionTracker contention,
            Executor workerExecutor,
            Counters counters) {
        this.appliedState = appliedState;
        this.catalogHistory = catalogHistory;
        this.rowFormat = rowFormat;
        this.contention = contention;
        this.workerExecutor = workerExecutor;
        this.counters = counters;
    }

    /**
     * Returns a seqno, at or after the latest snapshot, up to which {@code accesses} have no conflict, or NEEDS_WORKER.
     * Throws {@link TransactionException} on a conflict.
     */
    public long tryValidate(AccessSet accesses, long snapshotSeqno) {
        ConflictWindow window = appliedState.getWindow();
        if (accesses.estimateSearchCost(window, snapshotSeqno) > MAX_INLINE_LOOKUP_COUNT) {
            return NEEDS_WORKER;
        }
        long certifiedSeqno = window.getCertifiedSeqno();
        return searchWindow(accesses, window, snapshotSeqno).isEmpty() ? certifiedSeqno : NEEDS_WORKER;
    }

    /** Returns whether {@code accesses} have a conflict, without counting it, or null if that takes a worker. */
    public @Nullable Boolean tryFindConflict(AccessSet accesses, long snapshotSeqno) {
        ConflictWindow window = appliedState.getWindow();
        if (accesses.estimateSearchCost(window, snapshotSeqno) > MAX_INLINE_LOOKUP_COUNT) {
            return null;
        }
        if (accesses.findConflict(window, snapshotSeqno) != null) {
            return true;
        }
        return accesses.listUncovered(window, snapshotSeqno).isEmpty() ? Boolean.FALSE : null;
    }

    /** Like {@link #tryValidate}, for any size and age, on a worker. {@code accesses} must not change meanwhile. */
    public CompletableFuture<Long> validateOnWorker(AccessSet accesses, SharedSnapshot snapshot) {
        return validateAfter(0, accesses, snapshot, MAX_COMPARISON_COUNT);
    }

    /**
     * Throws {@link TransactionException} if a guard of {@code deltas} is false in {@code snapshot}. Returns false if
     * the check needs {@link #checkGuardsOnWorker}.
     */
    public boolean tryCheckGuards(List<GuardedDelta> deltas, SharedSnapshot snapshot) {
        if (deltas.size() > MAX_INLINE_LOOKUP_COUNT) {
            return false;
        }
        try {
            checkGuards(deltas, snapshot, true);
            return true;
        } catch (CacheMissException _) {
            return false;
        }
    }

    /** Like {@link #tryCheckGuards}, on a worker. {@code snapshot} must stay open until the future completes. */
    public CompletableFuture<?> checkGuardsOnWorker(List<GuardedDelta> deltas, SharedSnapshot snapshot) {
        return CompletableFuture.runAsync(() -> checkGuards(deltas, snapshot, false), workerExecutor);
    }

    private void checkGuards(List<GuardedDelta> deltas, SharedSnapshot snapshot, boolean cacheOnly) {
        for (GuardedDelta delta : deltas) {
            byte[] row = snapshot.getContents().get(delta.key(), cacheOnly);
            if (GuardedDelta.applySteps(rowFormat, row, delta.steps()) == null) {
                throw reportConflict(Access.ofKey(AccessKind.DELTA, delta.key(), 0), Counter.VALIDATION_FAILURES);
            }
        }
    }

    /** Counts a conflict on {@code access} in {@code counter}, and returns the exception that reports it. */
    TransactionException reportConflict(Access access, Counter counter) {
        counters.increment(counter);
        contention.recordConflict(access.getContentionKey());
        return new TransactionException(
                TransactionException.Reason.CONFLICT,
                "The transaction conflicts with one that committed first",
                Keys.getKeyspaceId(access.key()));
    }

    /**
     * Counts the conflicts of the ranges other than {@code reported}. Transactions that each take the first row of a
     * range fail on a different row every time, so only the range can become contended.
     */
    void recordRangeConflicts(AccessSet accesses, Access reported, long sinceSeqno) {
        for (Access access : Iterables.limit(accesses.getAccesses(), MAX_INLINE_LOOKUP_COUNT)) {
            if (access.end() != null
                    && !access.equals(reported)
                    && appliedState.getWindow().hasConflict(access, sinceSeqno)) {
                contention.recordConflict(access.getContentionKey());
            }
        }
    }

    static TransactionException createOvertakenException() {
        return new TransactionException(
                TransactionException.Reason.CONFLICT,
                "The tables of the transaction are written faster than it can be validated; use smaller transactions");
    }

    private CompletableFuture<Long> validateAfter(
            long seqno, AccessSet accesses, SharedSnapshot snapshot, int remainingComparisonCount) {
        SharedSnapshot retained = snapshot.retain();
        return appliedState
                .awaitSeqno(seqno, Runnable::run)
                .thenComposeAsync(_ -> validateFrom(accesses, retained, remainingComparisonCount), workerExecutor)
                .whenComplete((_, _) -> retained.close());
    }

    private CompletableFuture<Long> validateFrom(
            AccessSet accesses, SharedSnapshot snapshot, int remainingComparisonCount) {
        try (SharedSnapshot latest = appliedState.acquireSnapshot()) {
            ConflictWindow window = appliedState.getWindow();
            long certifiedSeqno = window.getCertifiedSeqno();
            List<Access> uncovered = searchWindow(accesses, window, snapshot.getSeqno());
            if (uncovered.isEmpty()) {
                return CompletableFuture.completedFuture(certifiedSeqno);
            }
            if (remainingComparisonCount == 0) {
                throw createOvertakenException();
            }
            var follower = new WindowFollower(accesses, latest.getSeqno());
            compareSnapshots(
                    uncovered,
                    new SnapshotComparison(
                            snapshot, latest, rowFormat, catalogHistory.get(), follower::searchNewCommits));
            follower.searchNewCommits();
            // A very large writeset moves the horizon when it is certified, long before it is in a snapshot.
            return follower.overtaken
                    ? validateAfter(follower.checkedSeqno, accesses, latest, remainingComparisonCount - 1)
                    : CompletableFuture.completedFuture(follower.checkedSeqno);
        }
    }

    private void compareSnapshots(List<Access> accesses, SnapshotComparison comparison) {
        counters.increment(Counter.SNAPSHOT_COMPARISONS);
        for (Access access : accesses) {
            if (comparison.hasConflict(access)) {
                throw reportConflict(access, Counter.VALIDATION_FAILURES);
            }
        }
    }

    /** Throws on a conflict in the window, and returns the accesses that the window does not cover. */
    private List<Access> searchWindow(AccessSet accesses, ConflictWindow window, long sinceSeqno) {
        Access conflict = accesses.findConflict(window, sinceSeqno);
        if (conflict != null) {
            recordRangeConflicts(accesses, conflict, sinceSeqno);
            throw reportConflict(conflict, Counter.VALIDATION_FAILURES);
        }
        return accesses.listUncovered(window, sinceSeqno);
    }

    /** Searches the window in steps during a comparison, which the window would otherwise pass before it ends. */
    private final class WindowFollower {
        private final AccessSet accesses;
        private long checkedSeqno;
        private boolean overtaken;

        WindowFollower(AccessSet accesses, long startSeqno) {
            this.accesses = accesses;
            this.checkedSeqno = startSeqno;
        }

        void searchNewCommits() {
            ConflictWindow window = appliedState.getWindow();
            long certifiedSeqno = window.getCertifiedSeqno();
            if (!overtaken && certifiedSeqno > checkedSeqno) {
                overtaken = !searchWindow(accesses, window, checkedSeqno).isEmpty();
                checkedSeqno = certifiedSeqno;
            }
        }
    }
}
