package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkState;
import static io.blipdb.replication.transaction.ReplicatedTransaction.COMPLETED;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockPrefetch;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockTableReader;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sequence of one transaction's statements: which snapshot each reads, and what it records of its reads. */
final class TransactionStatements implements StatementControl {
    /** From this retry on, a transaction first locks everything that its predecessor used. */
    private static final int FIRST_LOCKING_RETRY = 2;

    private static final Access CATALOG_READ = new Access(
            AccessKind.READ,
            Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID),
            Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID),
            ColumnMask.ALL);

    /** A writeset needs at least one access. */
    private static final Access UNWRITTEN_KEY_READ =
            Access.ofKey(AccessKind.READ, Keys.getKeyspaceStart(Keys.TURN_KEYSPACE_ID), ColumnMask.ALL);

    private final TransactionServices services;
    private final IsolationLevel isolationLevel;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;

    /** Created on demand: a point query needs none, and other statements need none while they wait for a barrier. */
    private @Nullable TransactionData data;

    private int retryCount;
    private List<Access> plannedAccesses = List.of();

    private boolean localRead;
    private boolean singleQuery;
    private boolean speculative;
    private boolean updateLocksAllowed;
    private boolean certifiesReads;

    /** Whether a query at REPEATABLE READ has read a user's table without a lock. */
    private boolean hasSnapshotRead;

    private boolean ended;

    TransactionStatements(
            TransactionServices services,
            IsolationLevel isolationLevel,
            TransactionSettings settings,
            TransactionSnapshot snapshot) {
        this.services = services;
        this.isolationLevel = isolationLevel;
        this.settings = settings;
        this.snapshot = snapshot;
    }

    /** Starts on the local snapshot, which needs neither a barrier nor a quorum. */
    void beginLocalRead() {
        localRead = true;
        snapshot.takeLatest();
    }

    /** Continues after {@code predecessor}, which has failed with {@code accesses}. */
    void beginRetry(TransactionStatements predecessor, List<Access> accesses) {
        retryCount = predecessor.retryCount + 1;
        updateLocksAllowed = predecessor.updateLocksAllowed;
        singleQuery = predecessor.singleQuery;
        if (retryCount >= FIRST_LOCKING_RETRY) {
            List<Access> lockedAccesses = new ArrayList<>(accesses);
            lockedAccesses.remove(CATALOG_READ);
            plannedAccesses = lockedAccesses;
        }
    }

    @Override
    public void setLockPolicy(LockPolicy policy) {
        settings.setPolicy(policy);
    }

    @Override
    public LockPolicy getLockPolicy() {
        return settings.getPolicy();
    }

    @Override
    public CompletableFuture<@Nullable Void> beginStatement() {
        checkState(!ended, "The transaction has ended");
        if (singleQuery && data == null && plannedAccesses.isEmpty() && !snapshot.isPresent()) {
            return services.appliedState().isPrimary()
                    ? snapshot.takeOnFirstUse(snapshot.requestBarrier())
                    : createNotPrimaryFuture();
        }
        cancelStatement();
        if (snapshot.isPresent()) {
            endPreviousStatement();
            getData().beginStatement(isolationLevel == IsolationLevel.READ_COMMITTED);
        }
        if (!localRead && !services.appliedState().isPrimary()) {
            return createNotPrimaryFuture();
        }
        if (localRead
                || (snapshot.isPresent()
                        && !snapshot.isUnverified()
                        && isolationLevel != IsolationLevel.READ_COMMITTED)) {
            return COMPLETED;
        }
        CompletableFuture<@Nullable Void> barrier =
                plannedAccesses.isEmpty() ? snapshot.requestBarrier() : acquirePlannedLocks();
        return snapshot.isPresent()
                ? snapshot.advanceAfter(barrier, getData().getTable())
                : snapshot.takeLatestAfter(barrier);
    }

    @Override
    public CompletableFuture<@Nullable Void> beginQueryAfter(CompletableFuture<@Nullable Void> barrier) {
        checkState(singleQuery && !ended && !snapshot.isPresent(), "The transaction is no unstarted single query");
        return services.appliedState().isPrimary() ? snapshot.takeOnFirstUse(barrier) : createNotPrimaryFuture();
    }

    private void endPreviousStatement() {
        if (snapshot.isUnverified()) {
            // It failed before its confirmation, so the client has learned nothing from it.
            getData().discardStatement();
        } else if (isolationLevel == IsolationLevel.READ_COMMITTED) {
            getData().removeSnapshotReads();
        }
        getData().endStatement();
    }

    /**
     * The locks on a replay's plain reads only prevent its starvation. It goes on without them after a deadlock, or after a wait
     * that grows with each retry. It still needs the others, since their holders would reject each of its commits.
     */
    private CompletableFuture<@Nullable Void> acquirePlannedLocks() {
        List<Access> accesses = plannedAccesses;
        plannedAccesses = List.of();
        long timeoutNanos = settings.getLockWaitTimeoutNanos();
        List<Access> requiredAccesses = accesses.stream()
                .filter(access -> access.kind() != AccessKind.READ && access.kind() != AccessKind.SNAPSHOT_READ)
                .toList();
        if (settings.getPolicy().kind().isSingleStatement() || requiredAccesses.size() == accesses.size()) {
            return snapshot.continueAfter(lockAccesses(accesses, timeoutNanos), snapshot::requestBarrier);
        }
        long firstTimeoutNanos =
                Math.min(timeoutNanos, TimeUnit.SECONDS.toNanos(retryCount - FIRST_LOCKING_RETRY + 1L));
        CompletableFuture<@Nullable Void> attempt = lockAccesses(accesses, firstTimeoutNanos);
        return snapshot.continueAfter(attempt.<@Nullable Void>handle((_, _) -> null), () -> {
            boolean omitsReads = attempt.isCompletedExceptionally()
                    && attempt.exceptionNow() instanceof TransactionException refusal
                    && (refusal.getReason() == Reason.LOCK_WAIT_TIMEOUT || refusal.getReason() == Reason.DEADLOCK);
            return snapshot.continueAfter(
                    omitsReads ? lockAccesses(requiredAccesses, timeoutNanos) : attempt, snapshot::requestBarrier);
        });
    }

    private CompletableFuture<@Nullable Void> lockAccesses(List<Access> accesses, long timeoutNanos) {
        List<Lock> locks = LockPlanner.planRetryLocks(accesses);
        CompletableFuture<@Nullable Void> wait = locks.isEmpty()
                ? null
                : services.locks()
                        .acquireLocks(settings.getLockOwner(), locks, locks, LockPurpose.PROGRESS, timeoutNanos);
        return wait == null ? COMPLETED : wait;
    }

    @Override
    public boolean tryBeginLockingStatement() {
        checkState(!ended, "The transaction has ended");
        if (snapshot.isPresent()
                || !plannedAccesses.isEmpty()
                || !services.appliedState().isPrimary()) {
            return false;
        }
        snapshot.takeUnverified();
        return true;
    }

    @Override
    public boolean tryBeginSpeculativeStatement() {
        checkState(!ended && !snapshot.isPresent(), "A speculative statement must be the first of its transaction");
        speculative = plannedAccesses.isEmpty()
                && services.appliedState().isPrimary()
                && services.committer().hasRecentCommit();
        if (speculative) {
            snapshot.takeLatest();
        }
        return speculative;
    }

    @Override
    public CompletableFuture<@Nullable Void> acquireLocksAndValidate() {
        if (data == null && !speculative && !snapshot.isUnverified()) {
            return COMPLETED;
        }
        try {
            snapshot.closeCursors();
            if (isolationLevel == IsolationLevel.READ_COMMITTED
                    && !certifiesReads
                    && !settings.getPolicy().kind().isSingleStatement()) {
                getData().omitRejectedRows();
            }
            getData().getStatementLocks().certifyProgramReadsOfSingleStatement();
            PendingLocks pending = getData().getStatementLocks().getPending();
            List<Lock> gaps = pending.gaps;
            EarlierLocks.acquireLocksOfRetry(getData());
            CompletableFuture<@Nullable Void> confirmation = getData().acquireLocksAndValidate();
            return speculative && !hasWrites() && !getData().getStatementLocks().followsLogRound()
                    ? snapshot.continueAfter(confirmation, () -> confirmSpeculativeReads(pending, gaps))
                    : confirmation;
        } catch (RestartStatementException | TransactionException failure) {
            return CompletableFuture.<@Nullable Void>failedFuture(failure);
        }
    }

    /** The lock table may have been as outdated as the snapshot, so it is searched again for {@code pending} and its {@code gaps}. */
    private CompletableFuture<@Nullable Void> confirmSpeculativeReads(PendingLocks pending, List<Lock> gaps) {
        endLastStatement();
        LockTableReader table = services.locks().getTable();
        LockOwner owner = settings.getLockOwner();
        return snapshot.advanceAfter(snapshot.requestBarrier(), getData().getTable())
                .<@Nullable Void>thenApply(_ -> {
                    if (pending.listRowLocks().stream().anyMatch(lock -> table.hasConflictingHolder(owner, lock))
                            || !table.listInsertLocks(owner, gaps).isEmpty()) {
                        throw new TransactionException(
                                TransactionException.Reason.CONFLICT, "A speculative statement has missed a row lock");
                    }
                    return null;
                });
    }

    @Override
    public LockPrefetch beginLockPrefetch() {
        return new PredictedLocks(this, isolationLevel);
    }

    @Override
    public void restartStatement() {
        getData().discardStatement();
        if ((updateLocksAllowed
                        || snapshot.isUnverified()
                        || settings.getPolicy().kind() == StatementKind.AUTOCOMMIT)
                && getData().getTable().getAccesses().isEmpty()) {
            // Nothing depends on the old snapshot, on which a statement that has waited for a lock would restart again.
            snapshot.moveToLatest();
        }
        ChainedStatement chained = getData().findChainedStatement();
        if (chained != null) {
            chained.beginExecution();
        }
    }

    @Override
    public void discardExecution() {
        if (data != null) {
            data.discardStatement();
        }
    }

    @Override
    public void cancelStatement() {
        snapshot.cancelAdvance();
        if (settings.hasLockOwner()) {
            services.locks().cancelWait(settings.getLockOwner());
        }
        if (!ended && data != null) {
            if (data.getStatementLocks().hasFailedAcquisition()) {
                data.discardStatement();
            }
            data.releaseUnusedLocks();
        }
    }

    @Override
    public void disableStatementRestart() {
        getData().disableRestart();
    }

    @Override
    public void confirmExecution() {
        getData().confirmExecution();
    }

    @Override
    public void acquireEarlierLocks() {
        // Otherwise the read fails the attempt; see checkCertifiable.
        if (!needsCommitAsProof()) {
            EarlierLocks.acquireLocksBeforeRead(getData());
        }
    }

    @Override
    public void preferLatestSnapshot() {
        StatementRestarts restarts = getData().getStatementLocks().getRestarts();
        if (restarts.isAllowed() && !restarts.hasEarlierSnapshot() && !snapshot.isPinned() && !snapshot.isLatest()) {
            throw getData().restartOnLatestSnapshot();
        }
    }

    @Override
    public void advanceSnapshotIfPossible() {
        snapshot.advanceIfPossible(getData().getTable().getAccesses());
    }

    @Override
    public boolean hasReadManyRows() {
        return data != null && data.getStatementLocks().getPending().rowCount > StatementLocks.LARGE_ROW_COUNT;
    }

    @Override
    public void declareSingleQuery() {
        singleQuery = true;
    }

    @Override
    public void setBlockingAllowed(boolean blockingAllowed) {
        snapshot.setBlockingAllowed(blockingAllowed);
    }

    @Override
    public void setUpdateLocksAllowed(boolean allowed) {
        updateLocksAllowed = allowed;
        if (data != null) {
            data.getUpdateLocks().setEnabled(allowed);
        }
    }

    @Override
    public void pinSnapshot() {
        setUpdateLocksAllowed(false);
        if (isolationLevel != IsolationLevel.READ_COMMITTED) {
            snapshot.pin();
        }
    }

    @Override
    public void keepSnapshotForPlainReads() {
        hasSnapshotRead = true;
    }

    @Override
    public void recordProgramExecution() {
        if (!singleQuery) {
            getData().getStatementLocks().getPending().hasRunProgram = true;
        }
    }

    @Override
    public boolean retainsReplacedData() {
        return snapshot.retainsReplacedData();
    }

    @Override
    public void expireSnapshot() {
        snapshot.expireContents();
    }

    @Override
    public boolean isSnapshotPinned() {
        return snapshot.isPinned();
    }

    @Override
    public boolean isFenced() {
        return hasWrites()
                && getData().getTable().getAccesses().stream()
                        .anyMatch(access -> access.kind() == AccessKind.READ
                                && Keys.getKeyspaceId(access.key()) == Keys.CATALOG_KEYSPACE_ID
                                && services.appliedState()
                                        .getWindow()
                                        .hasConflict(
                                                access, snapshot.getCurrent().getSeqno()));
    }

    @Override
    public void releaseUnconfirmedLocks(Collection<Integer> keyspaceIds) {
        getData().getStatementLocks().releaseUnconfirmedLocks(keyspaceIds);
    }

    @Override
    public void releaseUnconfirmedWriteLocks(Collection<Integer> keyspaceIds) {
        getData().getStatementLocks().releaseUnconfirmedWriteLocks(keyspaceIds);
    }

    TransactionData getData() {
        if (data == null) {
            data = new TransactionData(services, settings, snapshot, isolationLevel);
            data.getUpdateLocks().setEnabled(updateLocksAllowed);
        }
        return data;
    }

    private void endLastStatement() {
        cancelStatement();
        if (speculative) {
            // Privileges and table locks are checked in a cached catalog, so their reads are not recorded by key.
            getData().getTable().addAccess(CATALOG_READ);
        }
        getData().endStatement();
    }

    /** Leaves a writeset that cannot conflict, and only records its tag and releases the locks. */
    private void discardReads() {
        getData().releaseResources();
        data = null;
        snapshot.moveToLatest();
        getData().getTable().addAccess(UNWRITTEN_KEY_READ);
    }

    void discardState() {
        ended = true;
        snapshot.closeCursors();
        if (data != null) {
            data.releaseResources();
        }
        SharedSnapshot detached = snapshot.detach();
        if (detached != null) {
            detached.close();
        }
    }

    boolean certifyReadsIfHot(byte[] counterKey) {
        ContentionTracker contention = services.contention();
        if (!certifiesReads
                && getData().getReservations().isHotCounter(counterKey)
                && !contention.isObservedCounter(counterKey)) {
            certifiesReads = true;
            getData().certifySnapshotReads();
        }
        return certifiesReads;
    }

    private boolean needsCommitAsProof() {
        return speculative || snapshot.findChainMember() != null;
    }

    /** Certification does not cover a row that is skipped, or that is reported as locked. */
    void checkCertifiable(LockMode mode, LockWaitPolicy waitPolicy) {
        if (needsCommitAsProof() && mode != LockMode.PLAIN && waitPolicy != LockWaitPolicy.WAIT) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT, "A speculative statement cannot use " + waitPolicy);
        }
    }

    /** Returns null for a read that is not recorded. {@code end} is null for the read of one key. */
    @Nullable
    AccessKind getAccessKind(byte[] key, byte @Nullable [] end, LockMode mode, LockWaitPolicy waitPolicy) {
        if (mode == LockMode.PLAIN && (certifiesReads || needsCommitAsProof())) {
            return AccessKind.READ;
        }
        if (mode.isExamined() && (certifiesReads || settings.getPolicy().kind().isSingleStatement())) {
            return AccessKind.READ;
        }
        if (mode == LockMode.PLAIN && isWriteAtRepeatableRead()) {
            getData().getStatementLocks().addCurrentPlainReads();
            return AccessKind.READ;
        }
        AccessKind kind =
                ReadKinds.getKind(mode, singleQuery ? IsolationLevel.READ_COMMITTED : isolationLevel, snapshot);
        if (kind == AccessKind.SNAPSHOT_READ && !hasSnapshotRead) {
            prepareSnapshotRead(key);
        }
        if (isCurrentProgramRead(key, kind)) {
            getData().getStatementLocks().addProgramRead(new Access(AccessKind.READ, key, end, ColumnMask.ALL));
        }
        ParentLocks parents = data == null ? null : data.findParentLocks();
        if (parents != null && (kind == null || kind == AccessKind.SNAPSHOT_READ)) {
            parents.recordUncertifiedRead(key, waitPolicy, isolationLevel);
        }
        return kind;
    }

    /**
     * InnoDB takes its snapshot at the first plain read, which therefore sees the commits that earlier statements have waited for,
     * as in GET_LOCK. This node has applied those. No other level needs that: it certifies the read, or takes a new snapshot.
     */
    private void prepareSnapshotRead(byte[] key) {
        if (isolationLevel == IsolationLevel.REPEATABLE_READ
                && !localRead
                && Keys.getKeyspaceId(key) >= Keys.FIRST_USER_KEYSPACE_ID) {
            var _ = getData().getStatementLocks().getRestarts().tryPreferLatestSnapshot();
            getData().getStatementLocks().recordFirstSnapshotRead();
            hasSnapshotRead = true;
        }
    }

    /** Returns whether a trigger or function makes an uncertified read for which InnoDB would take its snapshot only now. */
    private boolean isCurrentProgramRead(byte[] key, @Nullable AccessKind kind) {
        if (data == null
                || !data.getStatementLocks().getPending().hasRunProgram
                || Keys.getKeyspaceId(key) < Keys.FIRST_USER_KEYSPACE_ID) {
            return false;
        }
        return kind == null
                || (kind == AccessKind.SNAPSHOT_READ
                        && data.getStatementLocks().hasFirstSnapshotRead()
                        && !snapshot.isPinned());
    }

    /** InnoDB reads all tables of such a statement with locks, and so at their latest versions. */
    private boolean isWriteAtRepeatableRead() {
        return isolationLevel == IsolationLevel.REPEATABLE_READ
                && switch (settings.getPolicy().kind()) {
                    case WRITE, APPEND, COUNTED_APPEND, LOCKING_WRITE -> true;
                    case AUTOCOMMIT -> !singleQuery;
                    case QUERY, CONTENDED_QUERY, BACKGROUND -> false;
                };
    }

    CompletableFuture<@Nullable Void> createNotPrimaryFuture() {
        return CompletableFuture.<@Nullable Void>failedFuture(
                services.appliedState().createRefusal());
    }

    /** Returns null if the transaction has recorded nothing so far. */
    @Nullable
    TransactionData findData() {
        return data;
    }

    boolean allowsUpdateLocks() {
        return updateLocksAllowed;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Ends the last statement for a commit, which takes over the data. */
    void prepareCommit() {
        checkState(!localRead && !singleQuery, "A read-only transaction has writes");
        endLastStatement();
        if (!hasWrites()) {
            discardReads();
        }
        ended = true;
    }

    /** Returns how a plain read is recorded, or null if it is not. */
    @Nullable
    AccessKind getPlainReadKind() {
        return certifiesReads ? AccessKind.READ : ReadKinds.getKind(LockMode.PLAIN, isolationLevel, snapshot);
    }

    private boolean hasWrites() {
        return data != null && data.getWriteCount() > 0;
    }
}
