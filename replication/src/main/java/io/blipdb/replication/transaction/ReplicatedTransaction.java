package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.blipdb.replication.Annotation;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockOwnership;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.chain.ChainMember;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Implements the reads, the writes and the end of a {@link Transaction}, over its {@link TransactionStatements}. */
public final class ReplicatedTransaction implements Transaction {

    private static final Savepoint NO_WRITES = new Savepoint(0);
    static final CompletableFuture<@Nullable Void> COMPLETED = CompletableFuture.<@Nullable Void>completedFuture(null);

    private final TransactionServices services;
    private final IsolationLevel isolationLevel;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final TransactionStatements statements;
    private boolean keepsLocksAfterFailedCommit;

    /** Present from the commit until a retry takes its locks or the caller closes. */
    private @Nullable TransactionCommit commit;

    private boolean addsData;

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
        this.statements = new TransactionStatements(services, isolationLevel, settings, snapshot);
    }

    /** See {@link TransactionManager#beginLocalRead()}. */
    public static Transaction beginLocalRead(TransactionServices services) {
        return beginLocalRead(services, IsolationLevel.READ_COMMITTED);
    }

    static ReplicatedTransaction beginLocalRead(TransactionServices services, IsolationLevel isolationLevel) {
        var transaction = new ReplicatedTransaction(services, isolationLevel, Runnable::run);
        transaction.statements.beginLocalRead();
        return transaction;
    }

    @Override
    public IsolationLevel getIsolationLevel() {
        return isolationLevel;
    }

    @Override
    public @Nullable Object[] listFrequentObjects() {
        TransactionData data = statements.findData();
        return data == null || statements.hasEnded()
                ? new Object[] {this, statements, settings, snapshot}
                : data.listFrequentObjects(this, statements);
    }

    TransactionStatements getStatements() {
        return statements;
    }

    @Override
    public StatementControl getStatementControl() {
        return statements;
    }

    @Override
    public LockOwnership getLockOwnership() {
        return settings;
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
        statements.checkCertifiable(mode, waitPolicy);
        AccessKind kind = statements.getAccessKind(key, null, mode, waitPolicy);
        // A read that is not recorded cannot conflict, so it needs no update lock.
        if (statements.allowsUpdateLocks() && mode == LockMode.PLAIN && kind != null) {
            getData().getUpdateLocks().prepareKeyRead(key, columnMask);
        }
        if (mode == LockMode.EXAMINED) {
            return getData().examineKey(key, columnMask, requireNonNull(kind), waitPolicy);
        }
        if (mode.awaitsInserts()) {
            getData().getStatementLocks().addGap(key, null, waitPolicy);
        }
        return kind == null && statements.findData() == null
                ? snapshot.readValue(key)
                : getData().readKey(key, columnMask, kind, waitPolicy);
    }

    @Override
    public byte @Nullable [] getUncertified(byte[] key) {
        return statements.findData() == null
                ? snapshot.readValue(key)
                : getData().readKey(key, ColumnMask.ALL, null, LockWaitPolicy.WAIT);
    }

    @Override
    public Cursor scan(
            byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        statements.checkCertifiable(mode, waitPolicy);
        var range = new MergingCursor.Range(from, to, reverse);
        AccessKind kind = statements.getAccessKind(from, to, mode, waitPolicy);
        if (kind == null && statements.findData() == null) {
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
    public void lockKeyspace(int keyspaceId, LockMode mode) {
        RowLockMode tableMode = mode == LockMode.SHARED ? RowLockMode.SHARED : RowLockMode.PARENT;
        getData().getStatementLocks().addTableLock(Lock.ofTable(keyspaceId, tableMode));
    }

    @Override
    public void lockGlobally() {
        getData().getStatementLocks().addTableLock(Lock.ofGlobal(RowLockMode.SHARED));
    }

    @Override
    public boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        return getData().lockKey(key, ReadKinds.getLockingKind(mode), waitPolicy);
    }

    @Override
    public void lockScannedRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        getData().getStatementLocks().addScannedRow(key, ReadKinds.getLockingKind(mode), waitPolicy);
    }

    @Override
    public RowReservation beginReservation(long rowCount, LockMode mode) {
        return getData()
                .getStatementLocks()
                .getImmediateLocks()
                .beginReservation(rowCount, ReadKinds.getLockingKind(mode));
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
        AccessKind kind = statements.getAccessKind(key, null, LockMode.PLAIN, LockWaitPolicy.WAIT);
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
        ChainMember member = snapshot.findChainMember();
        ExpectedValue chained = member == null ? null : member.useMaximum(key);
        if (chained != null
                && Arrays.compareUnsigned(chained.value(), committed) > 0
                && getData().getTable().findWrite(key, getWriteCount()) == null) {
            // Ids follow the order of the chain. The earlier member may yet fail, so this one raises the number too.
            putUncertified(key, requireNonNull(chained.value()));
        }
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
        return statements.certifyReadsIfHot(counterKey);
    }

    @Override
    public boolean addDelta(byte[] key, byte[] delta, long columnMask) {
        if (getData().getReservations().locksCounter(key)) {
            return false;
        }
        requireDiskSpace(key);
        return getData().addDelta(key, delta, columnMask);
    }

    @Override
    public void requireDiskSpace(byte[] key) {
        getData().requireDiskSpace();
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
        if (!statements.hasEnded() && statements.findData() != null) {
            getData().rollbackTo(savepoint.writeCount());
        }
    }

    @Override
    public void releaseUndoneWrites() {
        if (!statements.hasEnded() && statements.findData() != null) {
            getData().releaseUndoneWrites(statements.getPlainReadKind());
        }
    }

    @Override
    public CompletableFuture<@Nullable Void> commit(@Nullable CommitTag tag) {
        checkState(!statements.hasEnded(), "The transaction has ended");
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
            return statements.createNotPrimaryFuture();
        }
        statements.prepareCommit();
        commit = new TransactionCommit(services, getData(), settings, tag, addsData, keepsLocksAfterFailedCommit);
        return commit.submit(requireNonNull(snapshot.detach()), snapshot.getExecutor());
    }

    @Override
    public CompletableFuture<@Nullable Void> rollback() {
        if (statements.hasEnded() && (commit == null || !commit.hasKeptLocks())) {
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
            statements.cancelStatement();
            close();
            return COMPLETED;
        }
        if (!statements.hasEnded()) {
            statements.cancelStatement();
            statements.discardState();
        }
        commit = null;
        return services.locks().releaseAllLocks(settings.getLockOwner()).whenComplete((_, _) -> releaseLocks());
    }

    @Override
    public void close() {
        if (!statements.hasEnded()) {
            statements.discardState();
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
                !statements.hasEnded() || (commit != null && commit.hasKeptLocks()),
                "Only an open transaction, or one that has kept its locks after a failed commit, can be retried");
        var retry = new ReplicatedTransaction(services, isolationLevel, snapshot.getExecutor(), settings);
        retry.statements.beginRetry(
                statements, commit == null ? getData().getTable().getAccesses() : commit.getAccesses());
        commit = null;
        settings.getLockOwner().setCommitting(false);
        if (!statements.hasEnded()) {
            statements.cancelStatement();
            statements.discardState();
        }
        return retry;
    }

    private void releaseLocks() {
        if (settings.hasLockOwner()) {
            try (var completions = new CompletionBatch()) {
                services.locks().endTransaction(settings.getLockOwner(), completions);
            }
        }
    }

    private int getWriteCount() {
        return statements.findData() == null ? 0 : getData().getWriteCount();
    }

    private TransactionData getData() {
        return statements.getData();
    }
}
