package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.resource.WriteLimits;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Implements the life cycle of a {@link Transaction}, and maps its operations to kinds of access. */
public final class ReplicatedTransaction implements Transaction, CommitRequest {
    private static final long MAX_INLINE_ENCODING_BYTES = 256 << 10;
    private static final Duration DEFAULT_LOCK_WAIT_TIMEOUT = Duration.ofSeconds(50);
    private static final MergingCursor.Range CATALOG_RANGE = new MergingCursor.Range(
            Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID), Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID), false);

    private static final Access CATALOG_READ =
            new Access(AccessKind.READ, CATALOG_RANGE.from(), CATALOG_RANGE.to(), ColumnMask.ALL);
    private static final CompletableFuture<@Nullable Void> COMPLETED =
            CompletableFuture.<@Nullable Void>completedFuture(null);

    private final TransactionServices services;
    private final IsolationLevel isolationLevel;
    private final Executor executor;
    private final TransactionSnapshot snapshot;

    /** Created on demand: a point query needs none, and other statements need none while they wait for a barrier. */
    private @Nullable TransactionData data;

    private Duration lockWaitTimeout = DEFAULT_LOCK_WAIT_TIMEOUT;
    private boolean localRead;
    private boolean singleQuery;
    private boolean speculative;
    private boolean updateLocksAllowed;
    private boolean certifiesReads;
    private boolean addsData;
    private boolean ended;

    public ReplicatedTransaction(TransactionServices services, IsolationLevel isolationLevel, Executor executor) {
        this.services = services;
        this.isolationLevel = isolationLevel;
        this.executor = executor;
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
        cancelStatement();
        if (snapshot.isPresent()) {
            getData().endStatement();
            getData().getLocks().beginStatement();
        }
        if (!localRead && !services.appliedState().isPrimary()) {
            return createNotPrimaryFuture();
        }
        if (localRead || (snapshot.isPresent() && isolationLevel != IsolationLevel.READ_COMMITTED)) {
            return COMPLETED;
        }
        CompletableFuture<@Nullable Void> barrier = services.barrier().awaitBarrier(executor);
        return snapshot.isPresent()
                ? snapshot.advanceAfter(barrier, getData().getAccessLog())
                : snapshot.takeLatestAfter(barrier);
    }

    @Override
    public boolean tryBeginSpeculativeStatement() {
        checkState(!ended && !snapshot.isPresent(), "A speculative statement must be the first of its transaction");
        speculative =
                services.appliedState().isPrimary() && services.committer().hasRecentCommit();
        if (speculative) {
            snapshot.takeLatest();
        }
        return speculative;
    }

    @Override
    public CompletableFuture<@Nullable Void> confirmReads() {
        checkState(speculative && !hasWrites(), "Only a speculative statement without writes is confirmed");
        endLastStatement();
        try (var completions = new CompletionBatch()) {
            getData().getLocks().releaseAll(0, completions);
        }
        return snapshot.advanceAfter(
                services.barrier().awaitBarrier(executor), getData().getAccessLog());
    }

    @Override
    public void restartStatement() {
        getData().discardStatement();
        if (updateLocksAllowed
                && getData().getAccessLog().getAccessSet().getAccesses().isEmpty()) {
            // Nothing depends on the old snapshot, on which a statement that has waited for a lock would restart again.
            snapshot.moveToLatest();
        }
    }

    @Override
    public void cancelStatement() {
        snapshot.cancelAdvance();
        if (data != null) {
            data.getLocks().cancelWait();
        }
    }

    @Override
    public void disableStatementRestart() {
        getData().getLocks().disableRestart();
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
    public void setLockWaitTimeout(Duration timeout) {
        lockWaitTimeout = timeout;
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
        return getData().openCursor(CATALOG_RANGE, WriteBuffer.EMPTY, 0, null);
    }

    @Override
    public byte @Nullable [] get(byte[] key, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        checkCertifiable(mode, waitPolicy);
        if (updateLocksAllowed && mode == LockMode.PLAIN) {
            getData().getUpdateLocks().prepareKeyRead(key, columnMask);
        }
        AccessKind kind = getAccessKind(mode);
        if (kind != null && kind.isColumnRead()) {
            getData().recordRead(Access.ofKey(kind, key, columnMask | ColumnMask.EXISTENCE));
        } else if (kind != null && !getData().lockAndRecord(kind, key, waitPolicy)) {
            return null;
        }
        return data == null ? snapshot.readValue(key) : data.readValue(key, columnMask);
    }

    @Override
    public byte @Nullable [] getUncertified(byte[] key) {
        return getData().readValue(key, ColumnMask.ALL);
    }

    @Override
    public Cursor scan(
            byte[] from, byte[] to, boolean reverse, long columnMask, LockMode mode, LockWaitPolicy waitPolicy) {
        checkCertifiable(mode, waitPolicy);
        AccessKind kind = waitPolicy == LockWaitPolicy.SKIP_LOCKED ? null : getAccessKind(mode);
        return getData()
                .openCursor(
                        new MergingCursor.Range(from, to, reverse), getData().getWrites(), columnMask, kind);
    }

    @Override
    public boolean lockRow(byte[] key, LockMode mode, LockWaitPolicy waitPolicy) {
        return getData().lockAndRecord(getLockingKind(mode), key, waitPolicy);
    }

    @Override
    public RowReservation beginReservation(long rowCount, LockMode mode) {
        return getData().beginReservation(rowCount, getLockingKind(mode));
    }

    @Override
    public void requireUnchanged(byte[] key, long columnMask) {
        getData().recordRead(Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE));
    }

    @Override
    public void recordPlainRead(byte[] key) {
        AccessKind kind = getAccessKind(LockMode.PLAIN);
        if (kind != null) {
            getData().recordRead(Access.ofKey(kind, key, ColumnMask.ALL));
        }
    }

    @Override
    public void put(byte[] key, byte[] value, long changedColumnMask) {
        getData().addWrite(lockForWrite(key, changedColumnMask), value, null);
    }

    /** The snapshot may have advanced past the transaction's own write. */
    @Override
    public long getMaximum(byte[] key) {
        byte[] committed = snapshot.readValue(key);
        Write write = getData().getWrites().findWrite(key);
        byte[] maximum =
                write != null && Arrays.compareUnsigned(write.value(), committed) > 0 ? write.value() : committed;
        return maximum == null ? 0 : Longs.fromByteArray(maximum);
    }

    @Override
    public void putUncertified(byte[] key, byte[] value) {
        getData().addWrite(Access.ofKey(AccessKind.UNCERTIFIED_WRITE, key, ColumnMask.ALL), value, null);
    }

    @Override
    public boolean insert(byte[] key, byte[] value) {
        Access access = lockForWrite(key, ColumnMask.ALL);
        if (getData().readValue(key, ColumnMask.EXISTENCE) != null) {
            requireUnchanged(key, ColumnMask.EXISTENCE);
            return false;
        }
        getData().addWrite(access, value, null);
        return true;
    }

    @Override
    public void delete(byte[] key) {
        getData().addWrite(lockForWrite(key, ColumnMask.ALL), null, null);
    }

    @Override
    public void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        getData().addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), value, null);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        addRangeDeletion(AccessKind.WRITE, from, to);
    }

    @Override
    public void deleteRangeUncertified(byte[] from, byte[] to) {
        addRangeDeletion(AccessKind.UNCERTIFIED_WRITE, from, to);
    }

    private void addRangeDeletion(AccessKind kind, byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            getData().addWrite(new Access(kind, from, to, ColumnMask.ALL), null, null);
        }
    }

    @Override
    public boolean certifyReadsIfHot(byte[] counterKey) {
        ContentionTracker contention = services.locks().getContention();
        if (!certifiesReads && contention.isHotCounter(counterKey) && !contention.isObservedCounter(counterKey)) {
            certifiesReads = true;
            getData().getAccessLog().certifySnapshotReads();
        }
        return certifiesReads;
    }

    @Override
    public boolean addDelta(byte[] key, byte[] delta, long columnMask) {
        requireDiskSpace(key);
        return getData().addDelta(key, delta, columnMask);
    }

    @Override
    public void requireDiskSpace(byte[] key) {
        services.resources().getLimits().checkDiskSpace(getData().getWrites().getEncodedBytes());
        addsData = true;
    }

    @Override
    public boolean hasWrites() {
        return getWriteCount() > 0;
    }

    @Override
    public Savepoint createSavepoint() {
        return new Savepoint(getWriteCount());
    }

    @Override
    public void rollbackTo(Savepoint savepoint) {
        if (!ended) {
            getData().rollbackTo(savepoint.writeCount());
        }
    }

    @Override
    public CompletableFuture<@Nullable Void> commit(@Nullable CommitTag tag) {
        checkState(!ended, "The transaction has ended");
        boolean hasWrites = hasWrites();
        if (!hasWrites || !services.appliedState().isPrimary()) {
            close();
            return hasWrites ? createNotPrimaryFuture() : COMPLETED;
        }
        checkState(!localRead && !singleQuery, "A read-only transaction has writes");
        ended = true;
        endLastStatement();
        return services.committer().submitCommit(this, tag, requireNonNull(snapshot.detach()), executor);
    }

    @Override
    public void close() {
        if (ended) {
            return;
        }
        ended = true;
        if (data != null) {
            data.closeCursors();
        }
        try (SharedSnapshot _ = snapshot.detach();
                var completions = new CompletionBatch()) {
            releaseResources(0, completions);
        }
    }

    @Override
    public boolean isLarge() {
        return getData().getWrites().getEncodedBytes()
                        + getData().getAccessLog().getWeightBytes()
                > MAX_INLINE_ENCODING_BYTES;
    }

    @Override
    public Encoded encodeWriteset() {
        Encoded writeset = getData().takeWriteset();
        WriteLimits limits = services.resources().getLimits();
        limits.checkWritesetSize(
                writeset.payload().length, writeset.accesses().getAccesses().size());
        if (addsData) {
            limits.checkDiskSpace(writeset.payload().length);
        }
        return writeset;
    }

    @Override
    public void releaseResources(long commitSeqno, CompletionBatch completions) {
        if (data != null) {
            data.releaseResources(commitSeqno, completions);
        }
    }

    private TransactionData getData() {
        if (data == null) {
            data = new TransactionData(
                    services, snapshot, executor, () -> TimeUnit.NANOSECONDS.convert(lockWaitTimeout));
            data.getUpdateLocks().setEnabled(updateLocksAllowed);
        }
        return data;
    }

    private void endLastStatement() {
        cancelStatement();
        if (speculative) {
            // Privileges and table locks are checked in a cached catalog, so their reads are not recorded by key.
            getData().getAccessLog().addAccess(CATALOG_READ);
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
        return data == null ? 0 : data.getWrites().getWriteCount();
    }

    private Access lockForWrite(byte[] key, long changedColumnMask) {
        Access access = Access.ofKey(AccessKind.WRITE, key, changedColumnMask);
        getData().getLocks().lockKey(access, LockWaitPolicy.WAIT);
        return access;
    }

    /** Returns null for a read that is not recorded. */
    private @Nullable AccessKind getAccessKind(LockMode mode) {
        return switch (mode) {
            case SHARED, EXCLUSIVE -> getLockingKind(mode);
            case REFERENCED -> AccessKind.REFERENCE;
            case PLAIN ->
                (certifiesReads || speculative)
                        ? AccessKind.READ
                        : switch (singleQuery ? IsolationLevel.READ_COMMITTED : isolationLevel) {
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
