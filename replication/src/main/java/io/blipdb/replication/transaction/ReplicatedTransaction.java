package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.blipdb.replication.Annotation;
import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Implements the life cycle of a {@link Transaction} and its statements. {@link TransactionData} does the reads and writes. */
public final class ReplicatedTransaction implements Transaction {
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

    private static final Savepoint NO_WRITES = new Savepoint(0);
    static final CompletableFuture<@Nullable Void> COMPLETED = CompletableFuture.<@Nullable Void>completedFuture(null);

    private final TransactionServices services;
    private final IsolationLevel isolationLevel;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;

    /** Created on demand: a point query needs none, and other statements need none while they wait for a barrier. */
    private @Nullable TransactionData data;

    private int retryCount;
    private List<Lock> plannedLocks = List.of();
    private boolean keepsLocksAfterFailedCommit;

    /** Present from the commit until a retry takes its locks or the caller closes. */
    private @Nullable TransactionCommit commit;

    private boolean localRead;
    private boolean singleQuery;
    private boolean speculative;
    private boolean updateLocksAllowed;
    private boolean certifiesReads;
    private boolean addsData;
    private boolean ended;

    public ReplicatedTransaction(TransactionServices services, IsolationLevel isolationLevel, Executor executor) {
        this(services, isolationLevel, executor, new TransactionSettings(services, executor));
    }

    private ReplicatedTransaction(
            TransactionServices services,
            IsolationLevel isolationLevel,
            Executor executor,
            TransactionSettings settings) {
        this.services = services;
        this.settings = settings;
        this.isolationLevel = isolationLevel;
        this.snapshot = new TransactionSnapshot(services, executor);
    }

    /** See {@link TransactionManager#beginLocalRead()}. */
    public static Transaction beginLocalRead(TransactionServices services) {
        var transaction = new ReplicatedTransaction(services, IsolationLevel.READ_COMMITTED, Runnable::run);
        transaction.localRead = true;
        transaction.snapshot.takeLatest();
        return transaction;
    }

    @Override
    public IsolationLevel getIsolationLevel() {
        return isolationLevel;
    }

    @Override
    public CompletableFuture<@Nullable Void> beginStatement() {
        checkState(!ended, "The transaction has ended");
        if (singleQuery && data == null && plannedLocks.isEmpty() && !snapshot.isPresent()) {
            return services.appliedState().isPrimary()
                    ? snapshot.takeOnFirstUse(snapshot.requestBarrier())
                    : createNotPrimaryFuture();
        }
        cancelStatement();
        if (snapshot.isPresent()) {
            endPreviousStatement();
            getData().getLocks().beginStatement(isolationLevel == IsolationLevel.READ_COMMITTED);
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
                plannedLocks.isEmpty() ? snapshot.requestBarrier() : acquirePlannedLocks();
        return snapshot.isPresent()
                ? snapshot.advanceAfter(barrier, getData().getTable())
                : snapshot.takeLatestAfter(barrier);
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

    private CompletableFuture<@Nullable Void> acquirePlannedLocks() {
        List<Lock> locks = plannedLocks;
        plannedLocks = List.of();
        CompletableFuture<@Nullable Void> wait = services.locks()
                .acquireLocks(
                        settings.getLockOwner(),
                        locks,
                        locks,
                        LockPurpose.PROGRESS,
                        settings.getLockWaitTimeoutNanos());
        return snapshot.continueAfter(wait == null ? COMPLETED : wait, snapshot::requestBarrier);
    }

    @Override
    public boolean tryBeginLockingStatement() {
        checkState(!ended, "The transaction has ended");
        if (snapshot.isPresent()
                || !plannedLocks.isEmpty()
                || !services.appliedState().isPrimary()) {
            return false;
        }
        snapshot.takeUnverified();
        return true;
    }

    @Override
    public boolean tryBeginSpeculativeStatement() {
        checkState(!ended && !snapshot.isPresent(), "A speculative statement must be the first of its transaction");
        speculative = plannedLocks.isEmpty()
                && services.appliedState().isPrimary()
                && services.committer().hasRecentCommit();
        if (speculative) {
            snapshot.takeLatest();
        }
        return speculative;
    }

    @Override
    public CompletableFuture<@Nullable Void> confirmStatement() {
        if (data == null && !speculative && !snapshot.isUnverified()) {
            return COMPLETED;
        }
        try {
            snapshot.closeCursors();
            if (isolationLevel == IsolationLevel.READ_COMMITTED
                    && !certifiesReads
                    && !settings.getStatementKind().isSingleStatement()) {
                getData().unclaimRejectedRows();
            }
            CompletableFuture<@Nullable Void> confirmation =
                    getData().getLocks().confirmStatement();
            return speculative && !hasWrites() && !getData().getLocks().followsLogRound()
                    ? snapshot.continueAfter(confirmation, this::confirmSpeculativeReads)
                    : confirmation;
        } catch (RestartStatementException | TransactionException failure) {
            return CompletableFuture.<@Nullable Void>failedFuture(failure);
        }
    }

    private CompletableFuture<@Nullable Void> confirmSpeculativeReads() {
        endLastStatement();
        return snapshot.advanceAfter(snapshot.requestBarrier(), getData().getTable());
    }

    @Override
    public void setStatementKind(StatementKind kind) {
        settings.setStatementKind(kind);
    }

    @Override
    public void restartStatement() {
        getData().discardStatement();
        if ((updateLocksAllowed || snapshot.isUnverified() || settings.getStatementKind() == StatementKind.AUTOCOMMIT)
                && getData().getTable().getAccesses().isEmpty()) {
            // Nothing depends on the old snapshot, on which a statement that has waited for a lock would restart again.
            snapshot.moveToLatest();
        }
    }

    @Override
    public void cancelStatement() {
        snapshot.cancelAdvance();
        if (settings.hasLockOwner()) {
            services.locks().cancelWait(settings.getLockOwner());
        }
        if (!ended && data != null) {
            if (data.getLocks().hasFailedConfirmation()) {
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
    public boolean isSnapshotPinned() {
        return snapshot.isPinned();
    }

    @Override
    public boolean isFenced() {
        return hasWrites()
                && getData().getTable().getAccesses().stream()
                        .anyMatch(access -> access.kind() == AccessKind.READ
                                && Keys.getKeyspaceId(access.key()) == Keys.CATALOG_KEYSPACE_ID
                                && services.appliedState().getWindow().hasConflict(access, getSnapshotSeqno()));
    }

    @Override
    public void setLockWaitTimeout(Duration timeout) {
        settings.setLockWaitTimeout(timeout);
    }

    @Override
    public long getCatalogVersion() {
        return snapshot.getCurrent().getCatalogVersion();
    }

    @Override
    public long getSnapshotSeqno() {
        return snapshot.getCurrent().getSeqno();
    }

    @Override
    public Cursor scanCatalog(byte[] from, byte[] to) {
        return snapshot.openCursor(new MergingCursor.Range(from, to, false), null);
    }

    @Override
    public byte @Nullable [] get(byte[] key, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        checkCertifiable(mode, waitPolicy);
        AccessKind kind = getAccessKind(key, mode, waitPolicy);
        // A read that is not recorded cannot conflict, so it needs no update lock.
        if (updateLocksAllowed && mode == LockMode.PLAIN && kind != null) {
            getData().getUpdateLocks().prepareKeyRead(key, columnMask);
        }
        if (mode == LockMode.EXAMINED) {
            return getData().examineKey(key, columnMask, requireNonNull(kind), waitPolicy);
        }
        if (mode.awaitsInserts()) {
            getData().getLocks().claimGapRead(key, null, waitPolicy);
        }
        return kind == null && data == null
                ? snapshot.readValue(key)
                : getData().readKey(key, columnMask, kind, waitPolicy);
    }

    @Override
    public byte @Nullable [] getUncertified(byte[] key) {
        return data == null ? snapshot.readValue(key) : data.readKey(key, ColumnMask.ALL, null, LockWaitPolicy.WAIT);
    }

    @Override
    public Cursor scan(
            byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        checkCertifiable(mode, waitPolicy);
        var range = new MergingCursor.Range(from, to, reverse);
        AccessKind kind = getAccessKind(from, mode, waitPolicy);
        if (kind == null && data == null) {
            return snapshot.openCursor(range, null);
        }
        return getData()
                .openCursor(
                        range,
                        columnMask,
                        waitPolicy == LockWaitPolicy.SKIP_LOCKED ? null : kind,
                        // A plain scan skips no locked row, so it must not move the snapshot.
                        mode == LockMode.PLAIN ? LockWaitPolicy.WAIT : waitPolicy,
                        mode.awaitsInserts());
    }

    @Override
    public CompletableFuture<@Nullable Void> replaceLockKeyspaces(Map<Integer, Integer> newIdsByOldId) {
        return services.locks().replaceKeyspaces(settings.getLockOwner(), newIdsByOldId);
    }

    @Override
    public boolean holdsLockInKeyspace(int keyspaceId) {
        return settings.hasLockOwner() && services.locks().holdsLockInKeyspace(settings.getLockOwner(), keyspaceId);
    }

    @Override
    public void releaseUnconfirmedLocks(Collection<Integer> keyspaceIds) {
        getData().getLocks().releaseUnconfirmedLocks(keyspaceIds);
    }

    @Override
    public void releaseDefinitionLocks() {
        getData().getLocks().releaseDefinitionLocks();
    }

    @Override
    public void setExcludesReferences(boolean excludesReferences) {
        settings.setExcludesReferences(excludesReferences);
    }

    @Override
    public void setChildKeyspaces(ChildKeyspaces childKeyspaces) {
        settings.setChildKeyspaces(childKeyspaces);
    }

    @Override
    public void lockKeyspace(int keyspaceId, LockMode mode) {
        RowLockMode tableMode = mode == LockMode.SHARED ? RowLockMode.SHARED : RowLockMode.PARENT;
        getData().getLocks().claimTable(Lock.ofTable(keyspaceId, tableMode));
    }

    @Override
    public void lockGlobally() {
        getData().getLocks().claimTable(Lock.ofGlobal(RowLockMode.SHARED));
    }

    @Override
    public boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        return getData().lockKey(key, ReadKinds.getLockingKind(mode), waitPolicy);
    }

    @Override
    public RowReservation beginReservation(long rowCount, LockMode mode) {
        return getData().getLocks().beginReservation(rowCount, ReadKinds.getLockingKind(mode));
    }

    @Override
    public void requireUnchanged(byte[] key, long columnMask) {
        getData().requireUnchanged(key, columnMask);
    }

    @Override
    public void requireCurrent(byte[] key) {
        Access read = Access.ofKey(AccessKind.READ, key, ColumnMask.ALL);
        if (services.appliedState().getWindow().hasConflict(read, getSnapshotSeqno())) {
            throw getData().restartOnLatestSnapshot();
        }
        getData().recordRead(key, AccessKind.READ, ColumnMask.ALL);
    }

    @Override
    public void recordPlainRead(byte[] key) {
        AccessKind kind = getAccessKind(key, LockMode.PLAIN, LockWaitPolicy.WAIT);
        if (kind != null) {
            getData().recordRead(key, kind, ColumnMask.ALL);
        }
    }

    @Override
    public void put(byte[] key, byte[] value, long changedColumnMask) {
        getData().writeKey(key, value, changedColumnMask);
    }

    /** A commit may have raised the value past the transaction's own write. */
    @Override
    public long getMaximum(byte[] key) {
        byte[] committed = snapshot.readMaximum(key);
        Write write = getData().getTable().findWrite(key, getWriteCount());
        byte[] maximum =
                write != null && Arrays.compareUnsigned(write.value(), committed) > 0 ? write.value() : committed;
        return maximum == null ? 0 : Longs.fromByteArray(maximum);
    }

    @Override
    public void putUncertified(byte[] key, byte[] value) {
        getData().writeUncertified(key, value);
    }

    @Override
    public boolean insert(byte[] key, byte[] value) {
        return getData().insertKey(key, value);
    }

    @Override
    public void delete(byte[] key) {
        getData().writeKey(key, null, ColumnMask.ALL);
    }

    @Override
    public boolean hasInserted(byte[] key) {
        Write write = getData().getTable().findWrite(key, getWriteCount());
        return write != null && write.value() != null && (write.access().columnMask() & ColumnMask.EXISTENCE) != 0;
    }

    @Override
    public void addAnnotation(byte[] key, byte[] value) {
        putUncertified(Annotation.encodeKey(getWriteCount()), new Annotation(key, value).encodeValue());
    }

    @Override
    public void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        getData().writeIndexEntry(key, value);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        getData().deleteRange(from, to, AccessKind.WRITE);
    }

    @Override
    public void deleteRangeUncertified(byte[] from, byte[] to) {
        getData().deleteRange(from, to, AccessKind.UNCERTIFIED_WRITE);
    }

    @Override
    public boolean certifyReadsIfHot(byte[] counterKey) {
        ContentionTracker contention = services.contention();
        if (!certifiesReads
                && getData().getLocks().isHotCounter(counterKey)
                && !contention.isObservedCounter(counterKey)) {
            certifiesReads = true;
            getData().certifySnapshotReads();
        }
        return certifiesReads;
    }

    @Override
    public boolean addDelta(byte[] key, byte[] delta, long columnMask) {
        if (getData().getLocks().locksCounter(key)) {
            return false;
        }
        requireDiskSpace(key);
        return getData().addDelta(key, delta, columnMask);
    }

    @Override
    public void requireDiskSpace(byte[] key) {
        services.resources().getLimits().checkDiskSpace(getData().getTable().getEncodedBytes());
        addsData = true;
    }

    @Override
    public boolean hasWrites() {
        return getWriteCount() > 0;
    }

    @Override
    public Savepoint createSavepoint() {
        return hasWrites() ? new Savepoint(getWriteCount()) : NO_WRITES;
    }

    @Override
    public void rollbackTo(Savepoint savepoint) {
        if (!ended && data != null) {
            data.rollbackTo(savepoint.writeCount());
        }
    }

    @Override
    public void releaseUndoneWrites() {
        if (!ended && data != null) {
            data.releaseUndoneWrites(
                    certifiesReads ? AccessKind.READ : ReadKinds.getKind(LockMode.PLAIN, isolationLevel, snapshot));
        }
    }

    @Override
    public CompletableFuture<@Nullable Void> commit(@Nullable CommitTag tag) {
        checkState(!ended, "The transaction has ended");
        TransactionException lockLoss = settings.findLockLoss();
        if (lockLoss != null) {
            close();
            return CompletableFuture.<@Nullable Void>failedFuture(lockLoss);
        }
        if (!hasWrites() && tag == null) {
            return releaseLocksAndClose();
        }
        if (!services.appliedState().isPrimary()) {
            close();
            return createNotPrimaryFuture();
        }
        checkState(!localRead && !singleQuery, "A read-only transaction has writes");
        endLastStatement();
        if (!hasWrites()) {
            discardReads();
        }
        ended = true;
        commit = new TransactionCommit(services, getData(), settings, tag, addsData, keepsLocksAfterFailedCommit);
        return commit.submit(requireNonNull(snapshot.detach()), snapshot.getExecutor());
    }

    /** Leaves a writeset that cannot conflict, and only records its tag and releases the locks. */
    private void discardReads() {
        getData().releaseResources();
        data = null;
        snapshot.moveToLatest();
        getData().getTable().addAccess(UNWRITTEN_KEY_READ);
    }

    @Override
    public CompletableFuture<@Nullable Void> rollback() {
        if (ended && (commit == null || !commit.hasKeptLocks())) {
            close();
            return COMPLETED;
        }
        return releaseLocksAndClose().<@Nullable Void>handle((_, _) -> null);
    }

    /** The release goes through the log, where a revocation would have preceded it. */
    private CompletableFuture<@Nullable Void> releaseLocksAndClose() {
        if (!settings.hasLockOwner() || !services.locks().prepareRelease(settings.getLockOwner())) {
            close();
            return COMPLETED;
        }
        if (settings.getLockOwner().isMoving()) {
            cancelStatement();
            close();
            return COMPLETED;
        }
        if (!ended) {
            cancelStatement();
            discardState();
        }
        commit = null;
        return services.locks().releaseLocks(settings.getLockOwner()).whenComplete((_, _) -> releaseLocks());
    }

    @Override
    public void close() {
        if (!ended) {
            discardState();
            releaseLocks();
        } else if (commit != null) {
            commit.releaseKeptLocks(this::releaseLocks);
            commit = null;
        }
    }

    @Override
    public void setKeepsLocksAfterFailedCommit(boolean keepsLocks) {
        keepsLocksAfterFailedCommit = keepsLocks;
    }

    @Override
    public Transaction beginRetry() {
        checkState(
                !ended || (commit != null && commit.hasKeptLocks()),
                "Only an open transaction, or one that has kept its locks after a failed commit, can be retried");
        var retry = new ReplicatedTransaction(services, isolationLevel, snapshot.getExecutor(), settings);
        retry.retryCount = retryCount + 1;
        retry.updateLocksAllowed = updateLocksAllowed;
        retry.singleQuery = singleQuery;
        if (retry.retryCount >= FIRST_LOCKING_RETRY) {
            List<Access> accesses =
                    new ArrayList<>(commit == null ? getData().getTable().getAccesses() : commit.getAccesses());
            accesses.remove(CATALOG_READ);
            retry.plannedLocks = planLocks(LockSets.omitCounterReads(accesses, accesses));
        }
        commit = null;
        settings.getLockOwner().setCommitting(false);
        if (!ended) {
            cancelStatement();
            discardState();
        }
        return retry;
    }

    private List<Lock> planLocks(List<Access> accesses) {
        List<Lock> references = new ArrayList<>();
        List<Access> otherAccesses = new ArrayList<>();
        for (Access access : accesses) {
            if (access.kind() == AccessKind.REFERENCE && access.end() == null) {
                references.add(Lock.ofKey(access.key(), RowLockMode.REFERENCE));
            } else {
                otherAccesses.add(access);
            }
        }
        List<Lock> otherLocks = LockSets.coverLocks(LockSets.toLocks(otherAccesses));
        List<Lock> locks = LockSets.addReferences(otherLocks, references);
        return locks.size() == otherLocks.size() + references.size()
                ? locks
                : LockSets.coverLocks(LockSets.toLocks(accesses));
    }

    @Override
    public void setLockOwner(long ownerId, int attempt) {
        checkArgument(ownerId != 0 && attempt >= 0, "ownerId %s or attempt %s is invalid", ownerId, attempt);
        settings.getLockOwner().setIdentity(ownerId, attempt);
    }

    @Override
    public void setSkipsUnheldRows(boolean skipsUnheldRows) {
        settings.setSkipsUnheldRows(skipsUnheldRows);
    }

    @Override
    public void setIgnoresOpenInserts(boolean ignoresOpenInserts) {
        settings.setIgnoresOpenInserts(ignoresOpenInserts);
    }

    @Override
    public void setLockStream(long channelId, int streamId) {
        settings.getLockOwner().setStream(channelId, streamId);
    }

    @Override
    public long getLockId() {
        return settings.getLockId();
    }

    @Override
    public void setCopy(boolean isCopy) {
        settings.getLockOwner().setCopy(isCopy);
    }

    @Override
    public void prepareMove() {
        settings.getLockOwner().prepareMove();
    }

    @Override
    public boolean holdsLocks() {
        return settings.hasLockOwner() && settings.getLockOwner().holdsPromisedLocks();
    }

    @Override
    public CompletableFuture<@Nullable Void> takeOverLocks() {
        return services.locks().takeOverLocks(settings.getLockOwner());
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> adoptLocks() {
        return settings.hasLockOwner() ? services.locks().adoptLocks(settings.getLockOwner()) : null;
    }

    @Override
    public @Nullable CompletableFuture<@Nullable Void> awaitSingleStatements() {
        return services.locks().awaitSingleStatements(settings.getLockOwner());
    }

    private void discardState() {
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

    private void releaseLocks() {
        if (settings.hasLockOwner()) {
            try (var completions = new CompletionBatch()) {
                services.locks().endTransaction(settings.getLockOwner(), completions);
            }
        }
    }

    private TransactionData getData() {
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

    /** Certification does not cover a row that is skipped, or that is reported as locked. */
    private void checkCertifiable(LockMode mode, LockWaitPolicy waitPolicy) {
        if (speculative && mode != LockMode.PLAIN && waitPolicy != LockWaitPolicy.WAIT) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT, "A speculative statement cannot use " + waitPolicy);
        }
    }

    private int getWriteCount() {
        return data == null ? 0 : data.getWriteCount();
    }

    /** Returns null for a read that is not recorded. */
    private @Nullable AccessKind getAccessKind(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        if (mode == LockMode.PLAIN && (certifiesReads || speculative)) {
            return AccessKind.READ;
        }
        if (mode.isExamined() && (certifiesReads || settings.getStatementKind().isSingleStatement())) {
            return AccessKind.READ;
        }
        if (mode == LockMode.PLAIN && isWriteAtRepeatableRead()) {
            getData().getLocks().claimCurrentPlainReads();
            return AccessKind.READ;
        }
        AccessKind kind =
                ReadKinds.getKind(mode, singleQuery ? IsolationLevel.READ_COMMITTED : isolationLevel, snapshot);
        if ((kind == null || kind == AccessKind.SNAPSHOT_READ) && data != null) {
            data.getLocks().recordUncertifiedRead(key, waitPolicy, isolationLevel);
        }
        return kind;
    }

    /** InnoDB reads all tables of such a statement with locks, and so at their latest versions. */
    private boolean isWriteAtRepeatableRead() {
        return isolationLevel == IsolationLevel.REPEATABLE_READ
                && switch (settings.getStatementKind()) {
                    case WRITE, APPEND, COUNTED_APPEND, LOCKING_WRITE -> true;
                    case AUTOCOMMIT -> !singleQuery;
                    case QUERY, CONTENDED_QUERY, BACKGROUND -> false;
                };
    }

    private CompletableFuture<@Nullable Void> createNotPrimaryFuture() {
        return CompletableFuture.<@Nullable Void>failedFuture(
                services.appliedState().createRefusal());
    }
}
