package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of one transaction over its snapshot. Each looks up its key in the {@link TransactionTable} once,
 * and then claims the lock, records the access and finds the value through that entry.
 */
final class TransactionData implements TransactionLocks.Statement {
    private final TransactionServices services;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final TransactionLocks locks;
    private final UpdateLocks updateLocks;
    private final ReadCompactor readCompactor = new ReadCompactor();
    private final UndoneInserts undoneInserts = new UndoneInserts();

    /** Null once the writeset is encoded, so that a large transaction is not in memory twice. */
    private @Nullable TransactionTable table = new TransactionTable();

    private long reservedBytes;
    private int statementStartWriteCount;
    private @Nullable CompletableFuture<@Nullable Void> lastAdvance;

    /** Null unless the current statement has deleted a row. */
    private @Nullable DeletionWait deletionWait;

    TransactionData(
            TransactionServices services,
            TransactionSettings settings,
            TransactionSnapshot snapshot,
            IsolationLevel isolationLevel) {
        this.services = services;
        this.settings = settings;
        this.snapshot = snapshot;
        this.locks = new TransactionLocks(services, settings, snapshot, this);
        this.updateLocks = new UpdateLocks(services, locks, isolationLevel != IsolationLevel.SERIALIZABLE);
    }

    TransactionLocks getLocks() {
        return locks;
    }

    UpdateLocks getUpdateLocks() {
        return updateLocks;
    }

    TransactionTable getTable() {
        return requireNonNull(table, "The transaction has ended");
    }

    int getWriteCount() {
        return table == null ? 0 : table.getWriteCount();
    }

    /** Returns the value of {@code key}, or null if it is absent or skipped. A null {@code kind} records nothing. */
    byte @Nullable [] readKey(byte[] key, long columnMask, @Nullable AccessKind kind, LockWaitPolicy policy) {
        TableEntry entry = getTable().getEntry(key);
        if (kind == null || kind.isColumnRead()) {
            boolean isNewAccess = kind != null && recordRead(entry, kind, columnMask);
            byte[] value = readValue(entry, columnMask);
            if (isNewAccess && kind == AccessKind.REFERENCE) {
                locks.claimParent(key, value != null);
                undoneInserts.recordReference(key, statementStartWriteCount);
            }
            return value;
        }
        if (!lockEntry(entry, kind, policy)) {
            return null;
        }
        byte[] value = readValue(entry, columnMask);
        if (entry.row == null && getTable().findWrite(entry) == null) {
            getTable().cacheRow(entry, value);
        }
        return value;
    }

    /** Returns the complete value of {@code key} for the filter of a locking read; see {@link LockMode#EXAMINED}. */
    byte @Nullable [] examineKey(byte[] key, long columnMask, AccessKind kind, LockWaitPolicy policy) {
        if (policy != LockWaitPolicy.SKIP_LOCKED) {
            recordRead(key, kind, columnMask);
            Access read = Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE);
            locks.claimCurrentRead(read);
            if (kind == AccessKind.SNAPSHOT_READ) {
                locks.getClaims().addExaminedRead(read);
            }
        }
        TableEntry entry = getTable().getEntry(key);
        return entry.row == null && getTable().findWrite(entry) == null
                ? snapshot.readValue(key, policy)
                : readValue(entry, ColumnMask.ALL);
    }

    /** Opens a cursor whose traversed range is recorded as {@code kind}, or not at all if that is null. */
    Cursor openCursor(
            MergingCursor.Range range,
            long columnMask,
            @Nullable AccessKind kind,
            LockWaitPolicy policy,
            boolean awaitsInserts) {
        if (policy == LockWaitPolicy.SKIP_LOCKED) {
            locks.preferLatestSnapshot();
            locks.recordSkippingRead();
        }
        reserveReadMemory();
        if (kind != null && Arrays.compareUnsigned(range.from(), range.to()) < 0) {
            updateLocks.lockIfPredicted(new Access(kind, range.from(), range.to(), columnMask | ColumnMask.EXISTENCE));
        }
        return snapshot.openCursor(range, new Scan(columnMask, kind, policy, awaitsInserts), policy);
    }

    /** The rest of each open scan is locked now, because a row that changed later could not be read again. */
    void disableRestart() {
        snapshot.lockOpenCursors();
        locks.disableRestart();
    }

    /** Claims the lock of a single-key read and records it, and returns false if SKIP_LOCKED skips it. */
    boolean lockKey(byte[] key, AccessKind kind, LockWaitPolicy policy) {
        return lockEntry(getTable().getEntry(key), kind, policy);
    }

    void recordRead(byte[] key, AccessKind kind, long columnMask) {
        recordRead(getTable().getEntry(key), kind, columnMask);
    }

    void requireUnchanged(byte[] key, long columnMask) {
        recordRead(key, AccessKind.READ, columnMask);
        Access read = Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE);
        if (Keys.getKeyspaceId(key) != Keys.CATALOG_KEYSPACE_ID) {
            locks.claimCurrentRead(read);
        } else if (settings.getStatementKind() != StatementKind.BACKGROUND) {
            locks.getClaims().addDefinitionRead(read);
        }
    }

    /** Locks {@code key} and writes it, or deletes it if {@code value} is null. */
    void writeKey(byte[] key, byte @Nullable [] value, long changedColumnMask) {
        if (value == null && deletionWait == null && Keys.getKeyspaceId(key) >= Keys.FIRST_USER_KEYSPACE_ID) {
            deletionWait = new DeletionWait(
                    services.resources().getDeletionAdmission(),
                    settings,
                    getTable().getEncodedBytes());
        }
        lockAndWrite(getTable().getEntry(key), AccessKind.WRITE, changedColumnMask, value, null);
    }

    boolean insertKey(byte[] key, byte[] value) {
        TableEntry entry = getTable().getEntry(key);
        if (readValue(entry, ColumnMask.EXISTENCE) == null) {
            entry.isInserted |= entry.write == null;
            lockAndWrite(entry, AccessKind.WRITE, ColumnMask.ALL, value, null);
            locks.claimInsert(key, true);
            return true;
        }
        locks.getClaims().addWrite(entry, entry.createAccess(locks.getDuplicateLockKind(), ColumnMask.ALL));
        recordRead(entry, AccessKind.READ, ColumnMask.EXISTENCE);
        return false;
    }

    void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        TableEntry entry = getTable().getEntry(key);
        entry.isInserted |= entry.write == null && value != null;
        locks.getClaims().addIndexEntry(addWrite(entry, AccessKind.WRITE, ColumnMask.ALL, value, null));
        if (value != null) {
            locks.claimInsert(key, false);
        }
    }

    void writeUncertified(byte[] key, byte[] value) {
        addWrite(getTable().getEntry(key), AccessKind.UNCERTIFIED_WRITE, ColumnMask.ALL, value, null);
    }

    void deleteRange(byte[] from, byte[] to, AccessKind kind) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            Access access = addWrite(getTable().getEntry(from, to), kind, ColumnMask.ALL, null, null);
            if (kind.needsLock()) {
                locks.getClaims().addRead(Lock.of(access));
            }
        }
    }

    boolean addDelta(byte[] key, byte[] step, long columnMask) {
        TableEntry entry = getTable().getEntry(key);
        Write previous = getTable().findWrite(entry);
        if (previous == null && services.contention().isObservedCounter(key) && !locks.sharesCounter(key)) {
            return false;
        }
        List<byte[]> steps = List.of(step);
        byte[] value = readValue(entry, 0);
        byte[] result = GuardedDelta.applySteps(services.deltaEvaluator(), value, steps);
        if (value == null || result == null) {
            return false;
        }
        if (previous != null) {
            GuardedDelta earlier = previous.delta();
            if (earlier == null || earlier.steps().size() == GuardedDelta.MAX_STEP_COUNT) {
                if (earlier != null) {
                    // The result depends on the snapshot's row, also after a rollback of this write.
                    getTable().addAccess(entry, AccessKind.READ, ColumnMask.ALL);
                }
                lockAndWrite(entry, AccessKind.WRITE, columnMask, result, null);
                return true;
            }
            steps = new ArrayList<>(earlier.steps());
            steps.add(step);
        }
        var delta = new GuardedDelta(key, steps, snapshot.getCurrent().getSeqno(), result);
        CounterReservations.Claim reservation = locks.getReservations().createClaim(delta, getWriteCount());
        if (reservation != null && !locks.getReservations().hasRoom(reservation)) {
            return false;
        }
        if (reservation == null && snapshot.isUnverified()) {
            // The guard is no recorded read, so only a reservation can tell that it still holds.
            throw new RestartStatementException(snapshot.requestBarrier());
        }
        lockAndWrite(entry, AccessKind.DELTA, columnMask & ~ColumnMask.EXISTENCE, null, delta);
        locks.getClaims().reservation = reservation;
        services.counters().increment(Counter.GUARDED_DELTAS);
        return true;
    }

    /** Makes the earlier reads of a REPEATABLE READ transaction part of its writeset. */
    void certifySnapshotReads() {
        getTable().rewriteAccesses(accesses -> {
            accesses.replaceAll(access -> access.kind() == AccessKind.SNAPSHOT_READ ? access.toRead() : access);
            return accesses;
        });
    }

    /** Forgets the reads that last only for their statement at READ COMMITTED. */
    void removeSnapshotReads() {
        snapshot.closeCursors();
        getTable().removeStatementAccesses(AccessKind.SNAPSHOT_READ);
    }

    void endStatement() {
        snapshot.closeCursors();
        locks.getCascadeGuard().endStatement(snapshot);
        getTable().endStatement();
        undoneInserts.clearInserts();
        statementStartWriteCount = getWriteCount();
        deletionWait = null;
    }

    /** Undoes the writes after the first {@code writeCount}. No reader has to wait for the inserts among them. */
    void rollbackTo(int writeCount) {
        undoneInserts.recordRollback(getTable().listWritesAfter(writeCount));
        getTable().rollbackTo(writeCount);
        locks.getReservations().rollbackTo(writeCount);
        locks.getClaims().removeLastInserts(lock -> {
            Write write = getTable().findWrite(getTable().getEntry(lock.key()));
            return write == null || write.value() == null;
        });
    }

    /** At READ COMMITTED, the keys of the statement's rejected rows get no locks, but wait for uncommitted inserts. */
    void unclaimRejectedRows() {
        Set<TableEntry> entries = undoneInserts.convertInserts(getTable(), AccessKind.SNAPSHOT_READ);
        if (!entries.isEmpty()) {
            entries.forEach(entry -> locks.claimGapRead(entry.key, null, LockWaitPolicy.WAIT));
            locks.getClaims()
                    .removeWrites(key -> !hasWriteOrDuplicate(getTable().getEntry(key)));
            releaseUnusedLocks();
        }
    }

    private boolean hasWriteOrDuplicate(TableEntry entry) {
        return getTable().findAccessIndex(entry, AccessKind.WRITE) != TableEntry.NO_ACCESS
                || getTable().findAccessIndex(entry, AccessKind.READ) != TableEntry.NO_ACCESS;
    }

    /** See {@link io.blipdb.replication.Transaction#releaseUndoneWrites}. A null {@code readKind} records no read. */
    void releaseUndoneWrites(@Nullable AccessKind readKind) {
        // Without its lock, a certified read would turn the wait of another writer into a failure of this transaction.
        if (readKind != AccessKind.READ) {
            undoneInserts.convertInserts(getTable(), readKind);
            undoneInserts.convertReferences(getTable(), readKind);
        }
        locks.getReservations().keepUnusedLocks();
        releaseUnusedLocks();
    }

    /** A later statement of a replay may need the locks of an undone one. */
    void releaseUnusedLocks() {
        locks.getReservations().releaseUnusedLocks();
        if (!settings.ignoresOpenInserts() && settings.hasLockOwner()) {
            services.locks().releaseUnusedLocks(settings.getLockOwner(), undoneInserts.takeUnusedLocks(getTable()));
        }
    }

    void discardStatement() {
        undoneInserts.clearInserts();
        snapshot.closeCursors();
        locks.discardClaims();
        getTable().discardStatement();
    }

    CommitRequest.Encoded takeWriteset(long transactionId, @Nullable CommitTag tag) {
        updateLocks.recordOutcome(getTable().getAccesses(), false);
        CommitRequest.Encoded writeset = WritesetBuilder.buildWriteset(transactionId, tag, getTable());
        table = null;
        return writeset;
    }

    void releaseResources() {
        if (table != null) {
            updateLocks.recordOutcome(
                    table.getAccesses(), lastAdvance != null && lastAdvance.isCompletedExceptionally());
        }
        services.memoryBudget().releaseReservation(reservedBytes);
        reservedBytes = 0;
    }

    @Override
    public List<Access> getAccesses() {
        return getTable().getStatementAccesses();
    }

    @Override
    public List<Access> getEarlierAccesses() {
        List<Access> accesses = getTable().getAccesses();
        return accesses.subList(0, accesses.size() - getAccesses().size());
    }

    @Override
    public boolean hasWrites() {
        return getWriteCount() > 0;
    }

    @Override
    public boolean hasOwnWrites() {
        return getWriteCount() > statementStartWriteCount;
    }

    @Override
    public List<Write> listOwnWrites() {
        return getTable().listWritesAfter(statementStartWriteCount);
    }

    @Override
    public boolean needsLock(Lock lock) {
        return getTable().needsLock(lock);
    }

    @Override
    public void certifyRead(Access read) {
        getTable().addAccess(read);
    }

    @Override
    public boolean hasEarlierWrite(Access access) {
        if (statementStartWriteCount == 0) {
            return false;
        }
        byte[] end = access.end();
        Collection<byte[]> keys =
                end == null ? List.of(access.key()) : getTable().sortKeys().subSet(access.key(), end);
        return keys.stream().anyMatch(key -> getTable().findWrite(key, statementStartWriteCount) != null);
    }

    @Override
    public CompletableFuture<@Nullable Void> reserveDiskSpaceAfter(
            CompletableFuture<@Nullable Void> confirmation, boolean isRestartable) {
        DeletionWait wait = deletionWait;
        if (wait == null) {
            return confirmation;
        }
        long encodedBytes = getTable().getEncodedBytes();
        return snapshot.continueAfter(confirmation, () -> wait.awaitSpace(encodedBytes, isRestartable));
    }

    @Override
    public RestartStatementException restartOnLatestSnapshot() {
        long seqno = services.appliedState().getWindow().getCertifiedSeqno();
        // The cursors must be closed before the snapshot under them is.
        discardStatement();
        lastAdvance = snapshot.advanceAfter(snapshot.awaitSeqno(seqno), getTable());
        return new RestartStatementException(lastAdvance);
    }

    @CanIgnoreReturnValue
    private boolean lockEntry(TableEntry entry, AccessKind kind, LockWaitPolicy policy) {
        Write write = getTable().findWrite(entry);
        if (write != null && write.delta() != null) {
            services.contention().recordObservedCounter(entry.key);
        }
        if (!claimAndRecord(entry, kind, ColumnMask.ALL, policy)) {
            return false;
        }
        reserveMemory();
        return true;
    }

    @CanIgnoreReturnValue
    private boolean claimAndRecord(TableEntry entry, AccessKind kind, long columnMask, LockWaitPolicy policy) {
        boolean needsClaim = !locks.getClaims().isLocked(entry, kind);
        if (policy != LockWaitPolicy.WAIT) {
            if (!locks.claimRead(entry.createAccess(kind, columnMask), policy)) {
                return false;
            }
            needsClaim = false;
        }
        Access access = getTable().addAccess(entry, kind, columnMask);
        if (needsClaim) {
            locks.getClaims().addRead(entry, locks.chooseReadLock(access));
        }
        return true;
    }

    /** Returns false if an earlier access covers the read. */
    @CanIgnoreReturnValue
    private boolean recordRead(TableEntry entry, AccessKind kind, long columnMask) {
        int accessCount = getTable().getAccesses().size();
        addRead(entry, kind, columnMask);
        boolean isNewAccess = getTable().getAccesses().size() != accessCount;
        reserveReadMemory();
        return isNewAccess;
    }

    /** Compaction may take {@code entry} out of the table, but only if it has no write. */
    private void addRead(TableEntry entry, AccessKind kind, long columnMask) {
        int accessCount = getTable().getAccesses().size();
        getTable().addAccess(entry, kind, columnMask | ColumnMask.EXISTENCE);
        if (kind == AccessKind.REFERENCE) {
            locks.claimCurrentRead(entry.createAccess(kind, columnMask | ColumnMask.EXISTENCE));
        }
        if (getTable().getAccesses().size() > accessCount && ReadCompactor.isPlainRead(kind, entry.key)) {
            readCompactor.recordRead(getTable());
        }
    }

    private void lockAndWrite(
            TableEntry entry, AccessKind kind, long columnMask, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        locks.getClaims().addWrite(entry, addWrite(entry, kind, columnMask, value, delta));
    }

    @CanIgnoreReturnValue
    private Access addWrite(
            TableEntry entry, AccessKind kind, long columnMask, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        if (value == null && kind == AccessKind.WRITE && entry.end == null) {
            locks.getCascadeGuard()
                    .checkDeletion(entry.key, services.appliedState().getWindow());
        }
        Access access = getTable().addWrite(entry, kind, columnMask, value, delta);
        services.resources().getLimits().checkWritesetSize(getTable().getEncodedBytes(), 0);
        reserveMemory();
        return access;
    }

    private void reserveReadMemory() {
        long heapBytes = getTable().estimateHeapBytes();
        if (heapBytes - reservedBytes > MemoryBudget.UNIT_BYTES) {
            if (!services.memoryBudget().hasCapacityForReads(heapBytes)) {
                readCompactor.shrinkReads(getTable());
            }
            reserveMemory();
        }
    }

    private void reserveMemory() {
        reservedBytes = services.memoryBudget()
                .growReservation(reservedBytes, getTable().estimateHeapBytes());
    }

    /** Returns the value of a key after the transaction's own writes. The caller records the read. */
    private byte @Nullable [] readValue(TableEntry entry, long columnMask) {
        Write write = getTable().findWrite(entry);
        if (write != null) {
            return resolveWrite(write, columnMask);
        }
        return entry.row == null ? snapshot.readValue(entry.key) : entry.row;
    }

    private byte @Nullable [] resolveWrite(Write write, long columnMask) {
        GuardedDelta delta = write.delta();
        if (delta == null) {
            return write.value();
        }
        if ((write.access().columnMask() & columnMask) != 0) {
            // The client sees the result, so no other delta may be ordered before this one any more.
            lockEntry(getTable().getEntry(delta.key()), AccessKind.EXCLUSIVE, LockWaitPolicy.WAIT);
        }
        byte[] value =
                GuardedDelta.applySteps(services.deltaEvaluator(), snapshot.readValue(delta.key()), delta.steps());
        if (value == null) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "The condition of an earlier update no longer holds",
                    Keys.getKeyspaceId(delta.key()));
        }
        return value;
    }

    private final class Scan implements MergingCursor.Owner {
        private final long columnMask;
        private final @Nullable AccessKind kind;
        private final LockWaitPolicy policy;
        private final boolean awaitsInserts;

        Scan(long columnMask, @Nullable AccessKind kind, LockWaitPolicy policy, boolean awaitsInserts) {
            this.columnMask = columnMask;
            this.kind = kind;
            this.policy = policy;
            this.awaitsInserts = awaitsInserts;
        }

        @Override
        public TransactionTable getTable() {
            return TransactionData.this.getTable();
        }

        @Override
        public byte @Nullable [] resolveWrite(Write write) {
            return TransactionData.this.resolveWrite(write, columnMask);
        }

        @Override
        public void lockRange(byte[] from, byte[] to) {
            if (policy != LockWaitPolicy.WAIT || Arrays.compareUnsigned(from, to) >= 0) {
                return;
            }
            if (awaitsInserts) {
                locks.claimGapRead(from, to, policy);
            } else if (kind != null && !kind.isColumnRead()) {
                locks.claimRead(new Access(kind, from, to, columnMask | ColumnMask.EXISTENCE), policy);
            }
        }

        @Override
        public void recordRange(byte[] from, byte[] to, long entryCount) {
            if (kind == null) {
                return;
            }
            locks.getClaims().rowCount += entryCount;
            if (Arrays.compareUnsigned(from, to) < 0) {
                if (awaitsInserts) {
                    locks.claimGapRead(from, to, policy);
                }
                if (awaitsInserts && kind == AccessKind.SNAPSHOT_READ) {
                    locks.getClaims()
                            .addExaminedRead(new Access(AccessKind.READ, from, to, columnMask | ColumnMask.EXISTENCE));
                }
                TableEntry entry = getTable().getEntry(from, to);
                if (kind.isColumnRead()) {
                    addRead(entry, kind, columnMask);
                } else {
                    claimAndRecord(entry, kind, columnMask | ColumnMask.EXISTENCE, policy);
                }
                updateLocks.trackRead(entry.createAccess(kind, columnMask | ColumnMask.EXISTENCE));
            }
        }
    }
}
