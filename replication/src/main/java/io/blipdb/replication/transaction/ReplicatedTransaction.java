package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Implements the life cycle of a {@link Transaction}, and maps its operations to kinds of access. */
public final class ReplicatedTransaction implements Transaction, CommitRequest {
    private static final long MAX_INLINE_ENCODING_BYTES = 256 << 10;
    private static final MergingCursor.Range CATALOG_RANGE = new MergingCursor.Range(
            Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID), Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID), false);

    private static final CompletableFuture<@Nullable Void> COMPLETED =
            CompletableFuture.<@Nullable Void>completedFuture(null);

    private final TransactionServices services;
    private final IsolationLevel isolationLevel;
    private final Executor executor;
    private final TransactionSnapshot snapshot;
    private final TransactionData data;
    private boolean localRead;
    private boolean singleQuery;
    private boolean ended;

    public ReplicatedTransaction(TransactionServices services, IsolationLevel isolationLevel, Executor executor) {
        this.services = services;
        this.isolationLevel = isolationLevel;
        this.executor = executor;
        this.snapshot = new TransactionSnapshot(services, executor);
        this.data = new TransactionData(services, snapshot, executor);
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
        cancelStatement();
        data.endStatement();
        data.getLocks().beginStatement();
        if (!localRead && !services.appliedState().isPrimary()) {
            return createNotPrimaryFuture();
        }
        if (localRead || (snapshot.isPresent() && isolationLevel != IsolationLevel.READ_COMMITTED)) {
            return COMPLETED;
        }
        return snapshot.advanceAfter(
                services.barrier().awaitBarrier(executor), data.getAccessLog().getAccessSet());
    }

    @Override
    public void restartStatement() {
        data.discardStatement();
    }

    @Override
    public void cancelStatement() {
        snapshot.cancelAdvance();
        data.getLocks().cancelWait();
    }

    @Override
    public void disableStatementRestart() {
        data.getLocks().disableRestart();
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
    public void setLockWaitTimeout(Duration timeout) {
        data.getLocks().setTimeout(timeout);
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
    public Cursor scanCatalog() {
        return data.openCursor(CATALOG_RANGE, WriteBuffer.EMPTY, 0, null);
    }

    @Override
    public byte @Nullable [] get(byte[] key, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        AccessKind kind = getAccessKind(mode);
        if (kind != null && kind.isColumnRead()) {
            data.recordRead(Access.ofKey(kind, key, columnMask | ColumnMask.EXISTENCE));
        } else if (kind != null && !data.lockAndRecord(kind, key, waitPolicy)) {
            return null;
        }
        return data.readValue(key, columnMask);
    }

    @Override
    public byte @Nullable [] getUncertified(byte[] key) {
        return data.readValue(key, ColumnMask.ALL);
    }

    @Override
    public Cursor scan(
            byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        AccessKind kind = waitPolicy == LockWaitPolicy.SKIP_LOCKED ? null : getAccessKind(mode);
        return data.openCursor(new MergingCursor.Range(from, to, reverse), data.getWrites(), columnMask, kind);
    }

    @Override
    public boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        return data.lockAndRecord(getLockingKind(mode), key, waitPolicy);
    }

    @Override
    public RowReservation beginReservation(long rowCount, LockMode mode) {
        return data.getLocks().beginReservation(rowCount, getLockingKind(mode));
    }

    @Override
    public void requireUnchanged(byte[] key, long columnMask) {
        data.recordRead(Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE));
    }

    @Override
    public void put(byte[] key, byte[] value, long changedColumnMask) {
        data.addWrite(lockForWrite(key, changedColumnMask), value, null);
    }

    @Override
    public void putUncertified(byte[] key, byte[] value) {
        data.addWrite(Access.ofKey(AccessKind.UNCERTIFIED_WRITE, key, ColumnMask.ALL), value, null);
    }

    @Override
    public boolean insert(byte[] key, byte[] value) {
        Access access = lockForWrite(key, ColumnMask.ALL);
        if (data.readValue(key, ColumnMask.EXISTENCE) != null) {
            requireUnchanged(key, ColumnMask.EXISTENCE);
            return false;
        }
        data.addWrite(access, value, null);
        return true;
    }

    @Override
    public void delete(byte[] key) {
        data.addWrite(lockForWrite(key, ColumnMask.ALL), null, null);
    }

    @Override
    public void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        data.addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), value, null);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            data.addWrite(new Access(AccessKind.WRITE, from, to, ColumnMask.ALL), null, null);
        }
    }

    @Override
    public boolean addDelta(byte[] key, byte[] delta, long columnMask) {
        return data.addDelta(key, delta, columnMask);
    }

    @Override
    public boolean hasWrites() {
        return data.getWrites().getWriteCount() > 0;
    }

    @Override
    public Savepoint createSavepoint() {
        return new Savepoint(data.getWrites().getWriteCount());
    }

    @Override
    public void rollbackTo(Savepoint savepoint) {
        if (!ended) {
            data.rollbackTo(savepoint.writeCount());
        }
    }

    @Override
    public CompletableFuture<@Nullable Void> commit() {
        checkState(!ended, "The transaction has ended");
        boolean hasWrites = hasWrites();
        if (!hasWrites || !services.appliedState().isPrimary()) {
            close();
            return hasWrites ? createNotPrimaryFuture() : COMPLETED;
        }
        checkState(!localRead && !singleQuery, "A read-only transaction has writes");
        ended = true;
        cancelStatement();
        data.endStatement();
        return services.committer().submitCommit(this, requireNonNull(snapshot.detach()), executor);
    }

    @Override
    public void close() {
        if (ended) {
            return;
        }
        ended = true;
        data.closeCursors();
        try (SharedSnapshot _ = snapshot.detach();
                var completions = new CompletionBatch()) {
            releaseResources(0, completions);
        }
    }

    @Override
    public boolean isLarge() {
        return data.getWrites().getEncodedBytes() + data.getAccessLog().getWeightBytes() > MAX_INLINE_ENCODING_BYTES;
    }

    @Override
    public Encoded encodeWriteset() {
        return data.takeWriteset();
    }

    @Override
    public void releaseResources(long commitSeqno, CompletionBatch completions) {
        data.releaseResources(commitSeqno, completions);
    }

    private Access lockForWrite(byte[] key, long changedColumnMask) {
        Access access = Access.ofKey(AccessKind.WRITE, key, changedColumnMask);
        data.getLocks().lockKey(access, LockWaitPolicy.WAIT);
        return access;
    }

    /** Returns null for a read that is not recorded. */
    private @Nullable AccessKind getAccessKind(LockMode mode) {
        return switch (mode) {
            case SHARED, EXCLUSIVE -> getLockingKind(mode);
            case REFERENCED -> AccessKind.REFERENCE;
            case PLAIN ->
                switch (singleQuery ? IsolationLevel.READ_COMMITTED : isolationLevel) {
                    case SERIALIZABLE -> AccessKind.READ;
                    case REPEATABLE_READ -> AccessKind.SNAPSHOT_READ;
                    case READ_COMMITTED -> null;
                };
        };
    }

    private static AccessKind getLockingKind(LockMode mode) {
        checkArgument(mode == LockMode.SHARED || mode == LockMode.EXCLUSIVE, "Mode %s takes no row lock", mode);
        return mode == LockMode.SHARED ? AccessKind.SHARED : AccessKind.EXCLUSIVE;
    }

    private static CompletableFuture<@Nullable Void> createNotPrimaryFuture() {
        return CompletableFuture.<@Nullable Void>failedFuture(AppliedState.createNotPrimaryException());
    }
}
