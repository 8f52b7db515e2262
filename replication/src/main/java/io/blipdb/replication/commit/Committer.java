package io.blipdb.replication.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Group;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.snapshot.Waiter;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Validates and broadcasts this node's write transactions, and turns verdicts into outcomes. Thread-safe. */
public final class Committer {
    /** Bounds the log space that one transaction wastes. A small one is in effect resubmitted until it succeeds. */
    private static final long MAX_REJECTED_BYTES = 512 << 20;

    /** Longer than a commit under load, and short enough that an isolated or lagging node soon exceeds it. */
    private static final long RECENT_COMMIT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Applying an access takes about as long as applying this many bytes of a value. */
    private static final int ACCESS_WEIGHT_BYTES = 512;

    private final Group group;
    private final AppliedState appliedState;
    private final long maxUnstagedWeightBytes;
    private final Validator validator;
    private final Executor workerExecutor;
    private final Counters counters;
    private final Ticker ticker;

    /** Commits that were handed to the group and have no verdict yet. Whoever removes one decides its next step. */
    private final Set<PendingCommit> broadcastCommits = Collections.synchronizedSet(new LinkedHashSet<>());

    /** Commits that found the group's send queue full, and try again at the next tick. */
    private final Queue<PendingCommit> deferredCommits = new ConcurrentLinkedQueue<>();

    private volatile long lastCommitStartNanos;

    /** Members prepare a fragmented writeset in the background if it weighs more than {@code maxUnstagedWeightBytes}. */
    public Committer(
            Group group,
            AppliedState appliedState,
            Validator validator,
            long maxUnstagedWeightBytes,
            Executor workerExecutor,
            Counters counters,
            Ticker ticker) {
        this.group = group;
        this.appliedState = appliedState;
        this.maxUnstagedWeightBytes = maxUnstagedWeightBytes;
        this.validator = validator;
        this.workerExecutor = workerExecutor;
        this.counters = counters;
        this.ticker = ticker;
        lastCommitStartNanos = ticker.read() - RECENT_COMMIT_AGE_NANOS;
    }

    /** Returns whether a commit has both started and succeeded recently. It is a hint that the snapshot is current. */
    public boolean hasRecentCommit() {
        return ticker.read() - lastCommitStartNanos < RECENT_COMMIT_AGE_NANOS;
    }

    /** Starts a commit, and takes over the caller's reference to {@code snapshot}. */
    public CompletableFuture<@Nullable Void> submitCommit(
            CommitRequest request, SharedSnapshot snapshot, Executor executor) {
        var waiter = new Waiter(executor);
        var commit = new PendingCommit(request, snapshot, waiter, ticker.read(), appliedState.getPrimaryLossCount());
        CompletableFuture<@Nullable Void> lockWait = request.acquireLocks();
        if (lockWait != null || request.isLarge()) {
            submitAfter(lockWait, commit);
        } else {
            validateAndBroadcast(commit);
        }
        return waiter.future();
    }

    /** Reports the verdict on a local writeset. The snapshot that contains {@code seqno} is already published. */
    public void onVerdict(PendingCommit commit, long seqno, Verdict verdict, CompletionBatch completions) {
        if (!broadcastCommits.remove(commit)) {
            return;
        }
        switch (verdict.outcome()) {
            case COMMITTED -> {
                counters.recordCommit(ticker.read() - commit.getStartNanos());
                lastCommitStartNanos = commit.getStartNanos();
                commit.finish(seqno, null, completions);
            }
            case CONFLICT -> {
                CompletableFuture<@Nullable Void> lockWait = commit.getRequest().acquireOmittedLocks();
                if (lockWait != null) {
                    submitAfter(lockWait, commit);
                    return;
                }
                Access access = requireNonNull(verdict.failedAccess());
                validator.recordRangeConflicts(
                        commit.getAccesses(), access, commit.getSnapshot().getSeqno());
                commit.finish(0, validator.reportConflict(access, Counter.CERTIFICATION_FAILURES), completions);
            }
            case TOO_OLD -> resubmitCommit(commit, completions);
            // Another node may be committing the same transaction, so it must be neither repeated nor reported as
            // failed.
            case FENCED ->
                commit.finish(
                        0,
                        new TransactionException(
                                Reason.OUTCOME_UNKNOWN, "The router has moved the session to another node"),
                        completions);
        }
    }

    /**
     * Validates a staged writeset again and sends the result as its trailer, because the window may have passed since its
     * broadcast. After a failure the trailer is empty, and the verdict follows from the first validation.
     */
    public void onTrailerDue(PendingCommit commit) {
        CompletableFuture<byte[]> trailer = commit.getTrailer();
        CompletableFuture.completedFuture(commit)
                .thenCompose(_ -> validator.validateOnWorker(commit.getAccesses(), commit.getSnapshot()))
                // An abandoned commit no longer owns its accesses and its snapshot.
                .whenComplete((seqno, failure) -> trailer.complete(
                        failure == null && broadcastCommits.contains(commit)
                                ? Longs.toByteArray(requireNonNull(seqno))
                                : new byte[0]));
    }

    public void onBroadcastFailed(PendingCommit commit, BroadcastFailure failure) {
        if (!broadcastCommits.remove(commit)) {
            return;
        }
        switch (failure) {
            case NON_PRIMARY -> failCommit(commit, AppliedState.createNotPrimaryException());
            case QUEUE_FULL -> deferredCommits.add(commit);
            case OUTCOME_UNKNOWN ->
                failCommit(
                        commit,
                        new TransactionException(
                                Reason.OUTCOME_UNKNOWN,
                                "The node left the primary component before it learned the outcome"));
        }
    }

    /** Ends the wait for every verdict, because the applier is stalled or stopped. */
    public void abandonBroadcastCommits() {
        for (PendingCommit commit : broadcastCommits.toArray(new PendingCommit[0])) {
            onBroadcastFailed(commit, BroadcastFailure.OUTCOME_UNKNOWN);
        }
    }

    public void retryDeferredCommits() {
        for (int remainingCount = deferredCommits.size(); remainingCount > 0; remainingCount--) {
            submitOnWorker(deferredCommits.remove());
        }
    }

    private void resubmitCommit(PendingCommit commit, CompletionBatch completions) {
        if (commit.recordTooOldVerdict() > MAX_REJECTED_BYTES) {
            commit.finish(0, Validator.createOvertakenException(), completions);
        } else {
            counters.increment(Counter.RESUBMISSIONS);
            submitOnWorker(commit);
        }
    }

    private void submitAfter(@Nullable CompletableFuture<@Nullable Void> lockWait, PendingCommit commit) {
        if (lockWait == null) {
            submitOnWorker(commit);
            return;
        }
        lockWait.whenComplete((_, failure) -> {
            if (failure == null) {
                submitOnWorker(commit);
            } else {
                failCommit(
                        commit, failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
            }
        });
    }

    private void submitOnWorker(PendingCommit commit) {
        workerExecutor.execute(() -> validateAndBroadcast(commit));
    }

    private void validateAndBroadcast(PendingCommit commit) {
        try {
            CommitRequest.Encoded writeset = commit.prepareWriteset();
            long lastSeenSeqno = validator.tryValidate(
                    writeset.accesses(), commit.getSnapshot().getSeqno());
            if (lastSeenSeqno != Validator.NEEDS_WORKER) {
                broadcastWriteset(commit, writeset.payload(), lastSeenSeqno);
                return;
            }
            validator
                    .validateOnWorker(writeset.accesses(), commit.getSnapshot())
                    .whenComplete((seqno, failure) -> {
                        if (failure == null) {
                            broadcastWriteset(commit, writeset.payload(), requireNonNull(seqno));
                        } else {
                            failCommit(commit, failure);
                        }
                    });
        } catch (RuntimeException failure) {
            failCommit(commit, failure);
        }
    }

    private void broadcastWriteset(PendingCommit commit, byte[] payload, long lastSeenSeqno) {
        if (appliedState.getPrimaryLossCount() != commit.getInitialPrimaryLossCount()) {
            // The node may have rejoined, but clients take a commit that is absent after an eviction as failed.
            failCommit(commit, AppliedState.createNotPrimaryException());
            return;
        }
        WritesetEncoder.setLastSeenSeqno(payload, lastSeenSeqno);
        commit.setBroadcastNanos(ticker.read());
        broadcastCommits.add(commit);
        if (payload.length <= Group.LARGE_MESSAGE_BYTES) {
            group.broadcast(payload, commit);
        } else if (needsStaging(commit, payload)) {
            group.broadcastWithTrailer(payload, commit.createTrailer(), commit);
        } else {
            group.broadcastInBackground(payload, commit);
        }
    }

    private boolean needsStaging(PendingCommit commit, byte[] payload) {
        long accessCount = commit.getAccesses().getAccesses().size();
        return payload.length + accessCount * ACCESS_WEIGHT_BYTES > maxUnstagedWeightBytes;
    }

    private static void failCommit(PendingCommit commit, Throwable failure) {
        try (var completions = new CompletionBatch()) {
            commit.finish(0, failure, completions);
        }
    }
}
