package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.chain.ChainMember;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.resource.WriteLimits;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A transaction with writes, from its request to commit until the outcome. */
final class TransactionCommit implements CommitRequest {
    private static final long MAX_INLINE_ENCODING_BYTES = 256 << 10;

    private final TransactionServices services;
    private final TransactionData data;
    private final LockOwner owner;
    private final long lockWaitTimeoutNanos;
    private final @Nullable CommitTag tag;
    private final boolean addsData;
    private final boolean keepsLocksAfterFailure;

    /** Whether the writeset is broadcast before the grant of its weak locks. */
    private boolean omitsLocks;

    /** Present if the statement commits under the locks of its chain. */
    private @Nullable ChainMember chainMember;

    private ChainHeader chainHeader = ChainHeader.NONE;
    private List<Access> accesses = List.of();
    private CompletableFuture<@Nullable Void> outcome = ReplicatedTransaction.COMPLETED;

    TransactionCommit(
            TransactionServices services,
            TransactionData data,
            TransactionSettings settings,
            @Nullable CommitTag tag,
            boolean addsData,
            boolean keepsLocksAfterFailure) {
        this.services = services;
        this.data = data;
        this.owner = settings.getLockOwner();
        this.lockWaitTimeoutNanos = settings.getLockWaitTimeoutNanos();
        this.tag = tag;
        this.addsData = addsData;
        this.keepsLocksAfterFailure = keepsLocksAfterFailure;
    }

    /** Takes over the caller's reference to {@code snapshot}. A conflict after the loss of a lock is reported as that. */
    CompletableFuture<@Nullable Void> submit(SharedSnapshot snapshot, Executor executor) {
        owner.setCommitting(true);
        ChainedStatement chained = data.findChainedStatement();
        ChainMember member = chained == null ? null : chained.takeMember();
        if (member != null) {
            chainMember = member;
            chainHeader = member.prepareCommit();
            services.counters().increment(Counter.CHAINED_WRITESETS);
        }
        outcome = services.committer().submitCommit(this, snapshot, executor);
        if (member != null) {
            member.passOn(requireNonNull(chained).getResults());
        }
        return !owner.holdsAcknowledgedLocks()
                ? outcome
                : outcome.exceptionallyCompose(failure -> {
                    boolean isConflict = failure instanceof TransactionException exception
                            && exception.getReason() == TransactionException.Reason.CONFLICT;
                    return CompletableFuture.<@Nullable Void>failedFuture(
                            isConflict ? requireNonNullElse(owner.findLockLoss(), failure) : failure);
                });
    }

    /** Returns whether the commit has failed, and its locks wait for a retry or a release. */
    boolean hasKeptLocks() {
        return keepsLocksAfterFailure && outcome.isCompletedExceptionally();
    }

    /** Runs {@code release} after the outcome, if the commit may keep its locks. */
    void releaseKeptLocks(Runnable release) {
        if (keepsLocksAfterFailure && outcome.state() != Future.State.SUCCESS) {
            outcome.whenComplete((_, _) -> release.run());
        }
    }

    /** Returns the accesses of the writeset, or none if it was not encoded. */
    List<Access> getAccesses() {
        return accesses;
    }

    @Override
    public boolean isLarge() {
        return estimateSizeBytes() > MAX_INLINE_ENCODING_BYTES;
    }

    /** Includes the reads, which every member receives too. */
    private long estimateSizeBytes() {
        TransactionTable table = data.getTable();
        return table.getEncodedBytes() + table.getAccessWeightBytes();
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> acquireLocks() {
        if (owner.hasUngrantedWeakLocks()) {
            boolean isBlocked = services.locks().dropWeakRequest(owner);
            if (data.getWriteCount() > 0 && (isBlocked || needsLargeWritesetLock())) {
                return acquireWeakLocks()
                        .<@Nullable Void>thenCompose(
                                _ -> requireNonNullElse(acquireLargeWritesetLock(), ReplicatedTransaction.COMPLETED));
            }
            omitsLocks = data.getWriteCount() > 0;
        }
        return acquireLargeWritesetLock();
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> acquireOmittedLocks() {
        if (!omitsLocks) {
            return null;
        }
        omitsLocks = false;
        return owner.hasUngrantedWeakLocks() ? acquireWeakLocks() : ReplicatedTransaction.COMPLETED;
    }

    /** A timeout must not be error 1205, after which a client takes its transaction to be open. */
    private CompletableFuture<@Nullable Void> acquireWeakLocks() {
        owner.setCommitting(false);
        return services.locks().acquireWeakLocks(owner, lockWaitTimeoutNanos).<@Nullable Void>handle((_, failure) -> {
            if (failure instanceof TransactionException exception
                    && exception.getReason() == TransactionException.Reason.LOCK_WAIT_TIMEOUT) {
                throw new TransactionException(
                        TransactionException.Reason.DEADLOCK, "The commit has timed out in the wait for a row lock");
            }
            if (failure != null) {
                throw new CompletionException(failure);
            }
            owner.setCommitting(true);
            return null;
        });
    }

    private boolean needsLargeWritesetLock() {
        return isLarge() && services.resources().getLimits().needsTurn(estimateSizeBytes());
    }

    /** It is an ordinary lock, so the writeset's commit releases it, and so does the failure of this node. */
    private @Nullable CompletableFuture<@Nullable Void> acquireLargeWritesetLock() {
        if (!needsLargeWritesetLock()) {
            return null;
        }
        Lock lock = Lock.ofKey(Keys.getKeyspaceStart(Keys.TURN_KEYSPACE_ID), RowLockMode.EXCLUSIVE);
        return services.locks().acquireLocks(owner, List.of(lock), List.of(), LockPurpose.PROGRESS, Long.MAX_VALUE);
    }

    @Override
    public Encoded encodeWriteset() {
        Encoded writeset =
                data.takeWriteset((chainMember == null ? owner : chainMember.getLockOwner()).getId(), tag, chainHeader);
        accesses = writeset.accesses().getAccesses();
        WriteLimits limits = services.resources().getLimits();
        limits.checkWritesetSize(writeset.payload().length, accesses.size());
        if (addsData) {
            limits.checkCommitSpace(writeset.payload().length);
        }
        return writeset;
    }

    @Override
    public void releaseResources(long commitSeqno, CompletionBatch completions) {
        data.releaseResources();
        if (chainMember != null) {
            chainMember.endCommit(commitSeqno != 0);
        }
        if (commitSeqno != 0 || !keepsLocksAfterFailure) {
            services.locks().endTransaction(owner, completions);
        }
    }
}
