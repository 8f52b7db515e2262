package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Cursor;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.chain.ChainMember;
import io.blipdb.replication.commit.AccessSet;
import io.blipdb.replication.commit.Validator;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.snapshot.Waiter;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.StoreCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that one transaction reads. It moves forward only when nothing that the transaction has accessed has
 * changed and the guards of its deltas still hold, so that the transaction is as if it had run on the newer snapshot
 * from its start.
 */
final class TransactionSnapshot {

    /** What follows a wait. */
    interface Step {
        CompletableFuture<@Nullable Void> runStep();
    }

    /** The result of a {@link #checkCurrent} that has found no conflict without a wait. */
    static final CompletableFuture<Boolean> CURRENT = CompletableFuture.completedFuture(true);

    private final TransactionServices services;
    private final Executor executor;
    private @Nullable SharedSnapshot current;

    /** What SKIP LOCKED examines if {@link #current} cannot move. It lasts as long as the cursors of the execution. */
    private @Nullable SharedSnapshot examined;

    private @Nullable MergingCursor lastOpenCursor;
    private boolean blockingAllowed = true;

    /** Present while reads of single keys see the uncommitted writes of a chain. */
    private @Nullable ChainMember chainMember;

    /** The barrier after which the first use takes the snapshot; see {@link #takeOnFirstUse}. */
    private @Nullable CompletableFuture<@Nullable Void> firstUseBarrier;

    /** Whether neither a read barrier nor a lock request has completed since the transaction began. */
    private volatile boolean needsBarrier;

    /** Whether the snapshot was taken before that, so that it may lack an acknowledged commit. */
    private boolean isUnverified;

    /** Whether the client has chosen its moment, so that no statement may move it. */
    private boolean isPinned;

    /** Invalidates an advance that is still pending when the session has abandoned the statement. */
    private int generation;

    TransactionSnapshot(TransactionServices services, Executor executor) {
        this.services = services;
        this.executor = executor;
    }

    boolean isPresent() {
        return current != null;
    }

    Executor getExecutor() {
        return executor;
    }

    SharedSnapshot getCurrent() {
        if (current == null) {
            takeIfBarrierHasPassed();
        }
        return requireNonNull(current, "The transaction has no snapshot: it has ended, or no statement has begun");
    }

    void setBlockingAllowed(boolean blockingAllowed) {
        this.blockingAllowed = blockingAllowed;
    }

    void setChainMember(@Nullable ChainMember member) {
        chainMember = member;
    }

    @Nullable
    ChainMember findChainMember() {
        return chainMember;
    }

    byte @Nullable [] readValue(byte[] key) {
        return readValue(key, LockWaitPolicy.WAIT);
    }

    /**
     * Reads a key of the maximum keyspace in the latest snapshot. After a change of the catalog, which may have deleted it,
     * this snapshot's value counts too. A read of an older one traverses every version of {@code key} that was committed since.
     */
    byte @Nullable [] readMaximum(byte[] key) {
        SharedSnapshot own = getCurrent();
        try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
            byte[] latestValue = readValue(latest, key, blockingAllowed);
            byte[] ownValue =
                    latest.getCatalogVersion() == own.getCatalogVersion() ? null : readValue(own, key, blockingAllowed);
            return Arrays.compareUnsigned(ownValue, latestValue) > 0 ? ownValue : latestValue;
        }
    }

    /** Reads {@code key} at the latest snapshot. It may block, so the transaction should have just read that key. */
    byte @Nullable [] readLatestValue(byte[] key) {
        try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
            return readValue(latest, key, true);
        }
    }

    private byte @Nullable [] readValue(SharedSnapshot source, byte[] key, boolean mayBlock) {
        try {
            return source.getContents().get(key, !mayBlock);
        } catch (CacheMissException | StorageException failure) {
            throw translateFailure(failure);
        }
    }

    /** Makes SKIP LOCKED examine the latest commits. The rows that it locks are validated against this snapshot. */
    SharedSnapshot examineLatest() {
        if (examined == null) {
            examined = services.appliedState().acquireSnapshot();
        }
        return examined;
    }

    byte @Nullable [] readValue(byte[] key, LockWaitPolicy policy) {
        ExpectedValue pending = chainMember == null ? null : chainMember.useValue(key);
        return pending != null ? pending.value() : readValue(getSource(policy), key, blockingAllowed);
    }

    private SharedSnapshot getSource(LockWaitPolicy policy) {
        return policy == LockWaitPolicy.SKIP_LOCKED && examined != null ? examined : getCurrent();
    }

    Cursor openCursor(MergingCursor.Range range, MergingCursor.@Nullable Owner owner) {
        return openCursor(range, owner, LockWaitPolicy.WAIT);
    }

    Cursor openCursor(MergingCursor.Range range, MergingCursor.@Nullable Owner owner, LockWaitPolicy policy) {
        StoreCursor stored =
                getSource(policy).getContents().scan(range.from(), range.to(), range.reverse(), !blockingAllowed);
        var cursor = new MergingCursor(range, this, stored, owner);
        cursor.previousOpenCursor = lastOpenCursor;
        lastOpenCursor = cursor;
        return cursor;
    }

    @SuppressWarnings("ReferenceEquality")
    void removeCursor(MergingCursor cursor) {
        MergingCursor successor = requireNonNull(lastOpenCursor);
        if (successor == cursor) {
            lastOpenCursor = cursor.previousOpenCursor;
            return;
        }
        while (successor.previousOpenCursor != cursor) {
            successor = requireNonNull(successor.previousOpenCursor);
        }
        successor.previousOpenCursor = cursor.previousOpenCursor;
    }

    void closeCursors() {
        while (lastOpenCursor != null) {
            lastOpenCursor.close();
        }
        if (examined != null) {
            examined.close();
            examined = null;
        }
    }

    void lockOpenCursors() {
        for (MergingCursor cursor = lastOpenCursor; cursor != null; cursor = cursor.previousOpenCursor) {
            cursor.lockRange();
        }
    }

    boolean moveCursor(StoreCursor cursor) {
        try {
            return cursor.next();
        } catch (CacheMissException | StorageException failure) {
            throw translateFailure(failure);
        }
    }

    byte[] readCurrentValue(StoreCursor cursor, boolean prefixOnly) {
        try {
            return prefixOnly ? cursor.getValuePrefix() : cursor.getValue();
        } catch (CacheMissException | StorageException failure) {
            throw translateFailure(failure);
        }
    }

    OptionalLong findEntryCount(StoreCursor cursor) {
        try {
            return cursor.findEntryCount();
        } catch (CacheMissException | StorageException failure) {
            throw translateFailure(failure);
        }
    }

    /** Takes the latest local snapshot as the first one. */
    void takeLatest() {
        current = services.appliedState().acquireSnapshot();
    }

    /** Takes the latest local snapshot as the first one, and leaves the barrier to the statement's confirmation. */
    void takeUnverified() {
        takeLatest();
        needsBarrier = true;
        isUnverified = true;
    }

    boolean isUnverified() {
        return isUnverified;
    }

    void pin() {
        isPinned = true;
    }

    boolean isPinned() {
        return isPinned;
    }

    boolean isLatest() {
        return getCurrent().getSeqno() >= services.appliedState().getWindow().getCertifiedSeqno();
    }

    /** Returns true if it is known without a wait that no commit so far keeps a snapshot with {@code accesses} from moving. */
    boolean canAdvance(List<Access> accesses) {
        return !isPinned && Boolean.FALSE.equals(findConflict(accesses));
    }

    /** Returns whether the window has a commit after this snapshot that conflicts with {@code access}. */
    boolean hasLaterConflict(Access access) {
        return services.appliedState()
                .getWindow()
                .hasConflict(access, getCurrent().getSeqno());
    }

    boolean needsBarrier() {
        return needsBarrier;
    }

    CompletableFuture<@Nullable Void> requestBarrier() {
        return recordBarrier(services.barrier().awaitBarrier(executor));
    }

    CompletableFuture<@Nullable Void> awaitSeqno(long seqno) {
        return services.appliedState().awaitSeqno(seqno, executor);
    }

    /** {@code round} is a read barrier or a lock request. */
    CompletableFuture<@Nullable Void> recordBarrier(CompletableFuture<@Nullable Void> round) {
        return !needsBarrier
                ? round
                : round.<@Nullable Void>thenApply(_ -> {
                    needsBarrier = false;
                    return null;
                });
    }

    /** Runs {@code step} after {@code wait}, unless the statement is abandoned first. */
    CompletableFuture<@Nullable Void> continueAfter(CompletableFuture<@Nullable Void> wait, Step step) {
        int expectedGeneration = generation;
        return wait.<@Nullable Void>thenCompose(_ -> {
            checkGeneration(expectedGeneration);
            return step.runStep();
        });
    }

    /**
     * Finds out whether no commit since the snapshot conflicts with {@code accesses}. If so, an unverified snapshot,
     * all of whose accesses those must be, is replaced by the latest one.
     */
    CompletableFuture<Boolean> checkCurrent(List<Access> accesses) {
        if (!isUnverified) {
            Boolean hasConflict = findConflict(accesses);
            if (hasConflict != null) {
                return hasConflict ? CompletableFuture.completedFuture(false) : CURRENT;
            }
        }
        try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
            if (isUnverified && latest.getCatalogVersion() != getCurrent().getCatalogVersion()) {
                return CompletableFuture.completedFuture(false);
            }
            Boolean hasConflict = isUnverified ? findConflict(accesses) : null;
            if (hasConflict == null) {
                return checkCurrentOnWorker(accesses, latest.retain());
            }
            if (hasConflict) {
                return CompletableFuture.completedFuture(false);
            }
            replaceSnapshot(latest, generation);
            return CURRENT;
        }
    }

    private @Nullable Boolean findConflict(List<Access> accesses) {
        return services.validator()
                .tryFindConflict(new AccessSet(accesses), getCurrent().getSeqno());
    }

    private CompletableFuture<Boolean> checkCurrentOnWorker(List<Access> accesses, SharedSnapshot latest) {
        int expectedGeneration = generation;
        var waiter = new Waiter(executor);
        services.validator()
                .validateOnWorker(new AccessSet(new ArrayList<>(accesses)), getCurrent())
                .whenComplete((_, failure) -> waiter.dispatchCompletion(failure));
        return waiter.future().handle((_, failure) -> {
            try (latest) {
                checkGeneration(expectedGeneration);
                if (failure == null && isUnverified) {
                    replaceSnapshot(latest, expectedGeneration);
                }
                return failure == null;
            }
        });
    }

    /** The transaction must have no recorded access. A stopped node has no latest snapshot, so nothing changes. */
    synchronized void moveToLatest() {
        if (services.appliedState().isPrimary()) {
            boolean precedesBarrier = needsBarrier;
            try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
                replaceSnapshot(latest, generation);
            }
            isUnverified = precedesBarrier;
        }
    }

    /**
     * Lets the first use after {@code barrier} take the latest snapshot. That suits a transaction of one query, which then
     * waits on the future that its event loop shares, and needs none of its own.
     */
    CompletableFuture<@Nullable Void> takeOnFirstUse(CompletableFuture<@Nullable Void> barrier) {
        firstUseBarrier = barrier;
        return barrier;
    }

    /** After {@code prerequisite}, takes the latest local snapshot as the first one. */
    CompletableFuture<@Nullable Void> takeLatestAfter(CompletableFuture<@Nullable Void> prerequisite) {
        int expectedGeneration = generation;
        return prerequisite.<@Nullable Void>thenApply(_ -> {
            takeFirst(expectedGeneration);
            return null;
        });
    }

    /** After {@code prerequisite}, moves to the latest snapshot, or fails if that conflicts with {@code accesses}. */
    CompletableFuture<@Nullable Void> advanceAfter(
            CompletableFuture<@Nullable Void> prerequisite, TransactionTable accesses) {
        var waiter = new Waiter(executor);
        int expectedGeneration = generation;
        prerequisite.whenComplete((_, failure) -> {
            try {
                if (failure != null) {
                    waiter.future().completeExceptionally(failure);
                } else if (startAdvance(accesses, expectedGeneration, waiter)) {
                    waiter.future().complete(null);
                }
            } catch (RuntimeException advanceFailure) {
                waiter.future().completeExceptionally(advanceFailure);
            }
        });
        return waiter.future();
    }

    /** Moves to the latest local snapshot if {@link #canAdvance} holds. No cursor may be open. */
    synchronized void advanceIfPossible(List<Access> accesses) {
        // The check follows the acquisition, so that it covers every commit of that snapshot.
        try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
            if (canAdvance(accesses)) {
                replaceSnapshot(latest, generation);
            }
        }
    }

    synchronized boolean retainsReplacedData() {
        return current != null && current.getContents().retainsReplacedData();
    }

    /** See {@link io.blipdb.replication.StatementControl#expireSnapshot}. */
    synchronized void expireContents() {
        closeCursors();
        try (SharedSnapshot released = getCurrent()) {
            current = released.createExpiredCopy();
        }
    }

    synchronized void cancelAdvance() {
        generation++;
    }

    /** Ends the transaction's use of the snapshot, and passes its reference, if any, to the caller. */
    synchronized @Nullable SharedSnapshot detach() {
        generation++;
        firstUseBarrier = null;
        SharedSnapshot detached = current;
        current = null;
        return detached;
    }

    private synchronized void takeIfBarrierHasPassed() {
        if (firstUseBarrier != null && firstUseBarrier.state() == Future.State.SUCCESS) {
            firstUseBarrier = null;
            takeLatest();
        }
    }

    private synchronized void takeFirst(int expectedGeneration) {
        checkGeneration(expectedGeneration);
        takeLatest();
    }

    private void checkGeneration(int expectedGeneration) {
        if (generation != expectedGeneration) {
            throw new CancellationException("The statement was abandoned");
        }
    }

    /** Returns false if a worker has taken over, and completes {@code waiter} later. */
    private synchronized boolean startAdvance(TransactionTable accesses, int expectedGeneration, Waiter waiter) {
        checkGeneration(expectedGeneration);
        try (SharedSnapshot latest = services.appliedState().acquireSnapshot()) {
            Validator validator = services.validator();
            // The validation comes first, since it names and counts the key of a conflict.
            long validatedSeqno =
                    validator.tryValidate(accesses.getAccessSet(), getCurrent().getSeqno());
            if (isPinned) {
                throw new TransactionException(
                        TransactionException.Reason.CONFLICT, "A row was changed after the consistent snapshot");
            }
            if (validatedSeqno == Validator.NEEDS_WORKER || !validator.tryCheckGuards(accesses.getDeltas(), latest)) {
                advanceOnWorker(accesses, latest.retain(), waiter);
                return false;
            }
            replaceSnapshot(latest, expectedGeneration);
            return true;
        }
    }

    private void advanceOnWorker(TransactionTable table, SharedSnapshot target, Waiter waiter) {
        int expectedGeneration = generation;
        var accesses = new AccessSet(new ArrayList<>(table.getAccesses()));
        List<GuardedDelta> deltas = List.copyOf(table.getDeltas());
        CompletableFuture<?> validation = services.validator()
                .validateOnWorker(accesses, getCurrent())
                .thenCompose(_ -> services.validator().checkGuardsOnWorker(deltas, target));
        validation.whenComplete((_, failure) -> {
            try (target) {
                if (failure == null) {
                    replaceSnapshot(target, expectedGeneration);
                }
            }
            waiter.dispatchCompletion(failure);
        });
    }

    private synchronized void replaceSnapshot(SharedSnapshot replacement, int expectedGeneration) {
        if (generation == expectedGeneration) {
            getCurrent().close();
            current = replacement.retain();
            isUnverified = needsBarrier;
        }
    }

    private RuntimeException translateFailure(RuntimeException failure) {
        if (failure instanceof StorageException storageFailure && storageFailure.isCorruption()) {
            services.failureHandler().accept(failure);
        }
        return failure instanceof CacheMissException ? new WouldBlockException() : failure;
    }
}
