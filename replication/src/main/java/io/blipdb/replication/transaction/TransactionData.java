package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.chain.ChainMember;
import io.blipdb.replication.commit.CommitRequest;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.replication.resource.ClusterResources;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of one transaction over its snapshot. Each looks up its key in the {@link TransactionTable} once,
 * and then adds the pending lock, records the access and finds the value through that entry.
 */
final class TransactionData {
    private static final long NO_WRITE = Long.MAX_VALUE;

    private final TransactionServices services;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final UpdateLocks updateLocks;
    private final ReadCompactor readCompactor = new ReadCompactor();
    private final UndoneInserts undoneInserts = new UndoneInserts();

    /** Null once the writeset is encoded, so that a large transaction is not in memory twice. */
    private @Nullable TransactionTable table = new TransactionTable();

    private long reservedBytes;
    private StatementLocks locks;

    // Created on demand.
    private @Nullable ParentLocks parentLocks;
    private @Nullable CounterReservations reservations;
    private @Nullable ChainedStatement chainedStatement;

    /** Null unless the transaction may hold locks for statements that it has not executed. */
    private @Nullable PredictedLocks predictedLocks;

    private @Nullable CompletableFuture<@Nullable Void> lastAdvance;

    /** The size of the writes before the current statement's first deletion of a row, or {@link #NO_WRITE}. */
    private long bytesBeforeDeletion = NO_WRITE;

    /** The size of the writes before the current statement first added data, or {@link #NO_WRITE}. */
    private long bytesBeforeAddition = NO_WRITE;

    TransactionData(
            TransactionServices services,
            TransactionSettings settings,
            TransactionSnapshot snapshot,
            IsolationLevel isolationLevel) {
        this.services = services;
        this.settings = settings;
        this.snapshot = snapshot;
        this.locks = new StatementLocks(this, true, true);
        this.updateLocks = new UpdateLocks(this, isolationLevel != IsolationLevel.SERIALIZABLE);
    }

    TransactionServices getServices() {
        return services;
    }

    TransactionSettings getSettings() {
        return settings;
    }

    LockPolicy getPolicy() {
        return settings.getPolicy();
    }

    TransactionSnapshot getSnapshot() {
        return snapshot;
    }

    StatementLocks getStatementLocks() {
        return locks;
    }

    @Nullable
    ParentLocks findParentLocks() {
        return parentLocks;
    }

    @Nullable
    ChainedStatement findChainedStatement() {
        return chainedStatement;
    }

    ChainedStatement getChainedStatement() {
        if (chainedStatement == null) {
            chainedStatement = new ChainedStatement(this);
        }
        return chainedStatement;
    }

    ParentLocks getParentLocks() {
        if (parentLocks == null) {
            parentLocks = new ParentLocks(this);
        }
        return parentLocks;
    }

    CounterReservations getReservations() {
        if (reservations == null) {
            reservations = new CounterReservations(this);
        }
        return reservations;
    }

    /** Returns null if the transaction has incremented no counter. */
    @Nullable
    CounterQueue findCounterQueue() {
        return reservations == null ? null : reservations.getQueue();
    }

    @Nullable
    PredictedLocks findPredictedLocks() {
        return predictedLocks;
    }

    void setPredictedLocks(@Nullable PredictedLocks predictedLocks) {
        this.predictedLocks = predictedLocks;
    }

    UpdateLocks getUpdateLocks() {
        return updateLocks;
    }

    TransactionTable getTable() {
        return requireNonNull(table, "The transaction has ended");
    }

    /** Returns the arguments, and what each statement reads of this transaction. */
    @Nullable
    Object[] listFrequentObjects(Object first, Object second) {
        TransactionTable current = getTable();
        return new @Nullable Object[] {
            first,
            second,
            this,
            settings,
            settings.findLockOwner(),
            snapshot,
            updateLocks,
            undoneInserts,
            locks,
            locks.getPending(),
            locks.getRestarts(),
            current,
            current.getIndex(),
            current.getIndex().getBuckets(),
            current.getAccessSet(),
            current.getAccesses(),
            current.getWrites()
        };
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
            if (kind == AccessKind.REFERENCE
                    && (isNewAccess || !locks.getPending().hasParentLock(entry))) {
                locks.addParent(entry, value != null);
            }
            if (kind == AccessKind.REFERENCE && isNewAccess) {
                undoneInserts.recordReference(key, getTable().getStatementStartWriteCount());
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
            locks.addCurrentRead(read);
            if (kind == AccessKind.SNAPSHOT_READ) {
                locks.addExaminedRead(read);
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
            locks.getImmediateLocks().beginSkippingScan();
        }
        reserveReadMemory();
        if (kind != null && Arrays.compareUnsigned(range.from(), range.to()) < 0) {
            updateLocks.lockIfPredicted(new Access(kind, range.from(), range.to(), columnMask | ColumnMask.EXISTENCE));
        }
        return snapshot.openCursor(range, new Scan(columnMask, kind, policy, awaitsInserts), policy);
    }

    /** The rest of each open scan is locked now, because a row that changed later could not be read again. */
    void disableRestart() {
        prepareConfirmation();
        locks.disableRestart();
    }

    /** See {@link io.blipdb.replication.StatementControl#confirmExecution}. */
    void confirmExecution() {
        prepareConfirmation();
        BlockingTransactions.awaitCompletion(locks.acquireLocks(true));
    }

    private void prepareConfirmation() {
        if (snapshot.findChainMember() != null) {
            throw getChainedStatement().restartWithoutChain();
        }
        snapshot.lockOpenCursors();
    }

    /** Adds the lock of a single-key read and records it, and returns false if SKIP_LOCKED skips it. */
    boolean lockKey(byte[] key, AccessKind kind, LockWaitPolicy policy) {
        ScannedRows scannedRows = locks.getPending().scannedRows;
        if (scannedRows != null) {
            scannedRows.removeIfLast(key, RowLockMode.of(kind), policy);
        }
        return lockEntry(getTable().getEntry(key), kind, policy);
    }

    void recordRead(byte[] key, AccessKind kind, long columnMask) {
        recordRead(getTable().getEntry(key), kind, columnMask);
    }

    void requireUnchanged(byte[] key, long columnMask) {
        recordRead(key, AccessKind.READ, columnMask);
        Access read = Access.ofKey(AccessKind.READ, key, columnMask | ColumnMask.EXISTENCE);
        if (Keys.getKeyspaceId(key) != Keys.CATALOG_KEYSPACE_ID) {
            locks.addCurrentRead(read);
        } else if (settings.getPolicy().kind() != StatementKind.BACKGROUND) {
            locks.getPending().addDefinitionRead(read);
        }
    }

    /** Locks {@code key} and writes it, or deletes it if {@code value} is null. */
    void writeKey(byte[] key, byte @Nullable [] value, long changedColumnMask) {
        if (value == null && Keys.getKeyspaceId(key) >= Keys.FIRST_USER_KEYSPACE_ID) {
            bytesBeforeDeletion = Math.min(bytesBeforeDeletion, getTable().getEncodedBytes());
        }
        lockAndWrite(getTable().getEntry(key), AccessKind.WRITE, changedColumnMask, value, null);
    }

    /** See {@link io.blipdb.replication.Transaction#requireDiskSpace}. */
    void requireDiskSpace() {
        long encodedBytes = getTable().getEncodedBytes();
        services.resources().getLimits().checkDiskSpace(encodedBytes);
        bytesBeforeAddition = Math.min(bytesBeforeAddition, encodedBytes);
    }

    boolean insertKey(byte[] key, byte[] value) {
        TableEntry entry = getTable().getEntry(key);
        if (readValue(entry, ColumnMask.EXISTENCE) == null) {
            entry.isInserted |= entry.write == null;
            locks.addInsert(addWrite(entry, AccessKind.WRITE, ColumnMask.ALL, value, null));
            return true;
        }
        locks.addDuplicate(entry);
        recordRead(entry, AccessKind.READ, ColumnMask.EXISTENCE);
        return false;
    }

    void writeIndexEntry(byte[] key, byte @Nullable [] value) {
        TableEntry entry = getTable().getEntry(key);
        entry.isInserted |= entry.write == null && value != null;
        addWrite(entry, AccessKind.WRITE, ColumnMask.ALL, value, null);
        locks.addIndexEntry(key, value != null);
    }

    void writeUncertified(byte[] key, byte[] value) {
        addWrite(getTable().getEntry(key), AccessKind.UNCERTIFIED_WRITE, ColumnMask.ALL, value, null);
    }

    void deleteRange(byte[] from, byte[] to, AccessKind kind) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            Access access = addWrite(getTable().getEntry(from, to), kind, ColumnMask.ALL, null, null);
            if (kind.needsLock()) {
                locks.getPending().addRead(Lock.of(access));
            }
        }
    }

    boolean addDelta(byte[] key, byte[] step, long columnMask) {
        ChainMember member = snapshot.findChainMember();
        if (member != null && member.isChainedKey(key)) {
            return false;
        }
        TableEntry entry = getTable().getEntry(key);
        Write previous = getTable().findWrite(entry);
        if (previous == null
                && services.contention().isObservedCounter(key)
                && !getReservations().sharesCounter(key)) {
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
        CounterReservations.Claim reservation = getReservations().createClaim(delta, columnMask, getWriteCount());
        if (reservation != null && !getReservations().admitsClaim(reservation)) {
            return false;
        }
        if (reservation == null && snapshot.isUnverified()) {
            // The guard is no recorded read, so only a reservation can tell that it still holds.
            throw new RestartStatementException(snapshot.requestBarrier());
        }
        lockAndWrite(entry, AccessKind.DELTA, columnMask & ~ColumnMask.EXISTENCE, null, delta);
        if (reservation != null) {
            getReservations().addClaim(reservation);
        }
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
        if (parentLocks != null) {
            parentLocks.endStatement();
        }
        if (reservations != null) {
            reservations.endStatement();
        }
        getTable().endStatement();
        undoneInserts.clearInserts();
        bytesBeforeDeletion = NO_WRITE;
        bytesBeforeAddition = NO_WRITE;
    }

    /** Starts a statement other than the first. */
    void beginStatement(boolean takesSnapshot) {
        locks = new StatementLocks(this, false, takesSnapshot);
    }

    /** See {@link io.blipdb.replication.StatementControl#acquireLocksAndValidate}. It includes the wait for disk space. */
    CompletableFuture<@Nullable Void> acquireLocksAndValidate() {
        if (reservations != null) {
            reservations.releaseUnusedLocks();
        }
        CompletableFuture<@Nullable Void> acquisition =
                getPolicy().allowsChaining() && getChainedStatement().tryConfirmExecution()
                        ? ReplicatedTransaction.COMPLETED
                        : locks.acquireLocks(false);
        ClusterResources resources = services.resources();
        long encodedBytes = getTable().getEncodedBytes();
        long deletedBytes = encodedBytes - bytesBeforeDeletion;
        long addedBytes = encodedBytes - bytesBeforeAddition;
        if (deletedBytes > 0) {
            acquisition = snapshot.continueAfter(
                    acquisition,
                    () -> resources
                            .getDeletionAdmission()
                            .reserveSpace(encodedBytes, deletedBytes, settings.getLockWaitTimeoutNanos()));
        }
        if (addedBytes > 0 && !resources.getLimits().hasDiskSpace(encodedBytes)) {
            acquisition = snapshot.continueAfter(
                    acquisition, () -> resources.getAdditionAdmission().reserveSpace(encodedBytes, addedBytes, 0));
        }
        return acquisition;
    }

    /** See {@link CounterReservations#checkWrites}. */
    void checkReservations() {
        if (settings.hasLockOwner() && services.locks().getTable().mayHaveReservations()) {
            getReservations().checkWrites(getTable().listWritesAfter(getTable().getStatementStartWriteCount()));
        }
    }

    /** Undoes the writes after the first {@code writeCount}. */
    void rollbackTo(int writeCount) {
        undoneInserts.recordRollback(getTable().listWritesAfter(writeCount));
        getTable().rollbackTo(writeCount);
        locks.getPending().hasUndoneWrites = true;
        if (reservations != null) {
            reservations.rollbackTo(writeCount);
        }
    }

    void recordInsertedRanges(List<Lock> ranges) {
        undoneInserts.recordRanges(ranges);
    }

    /** An undone insert still locks its absent key, but no reader has to wait for its row. */
    void removeUndoneInsertFlags() {
        locks.getPending().replaceWrites(lock -> {
            Write write = getTable().findWrite(getTable().getEntry(lock.key()));
            return write == null || write.value() == null ? lock.withFlag(LockFlag.NONE) : lock;
        });
    }

    /** At READ COMMITTED, the keys of the statement's rejected rows get no locks, but wait for uncommitted inserts. */
    void omitRejectedRows() {
        Set<TableEntry> entries = undoneInserts.convertInserts(getTable(), AccessKind.SNAPSHOT_READ);
        if (!entries.isEmpty()) {
            entries.forEach(entry -> locks.addGap(entry.key, null, LockWaitPolicy.WAIT));
            locks.getPending()
                    .replaceWrites(lock -> hasWriteOrDuplicate(getTable().getEntry(lock.key())) ? lock : null);
            releaseUnusedLocks();
        }
    }

    private boolean hasWriteOrDuplicate(TableEntry entry) {
        return getTable().findAccessIndex(entry, AccessKind.WRITE) != TableEntry.NO_ACCESS
                || getTable().findAccessIndex(entry, AccessKind.READ) != TableEntry.NO_ACCESS;
    }

    /** See {@link io.blipdb.replication.Transaction#releaseUndoneWrites}. A null {@code readKind} records no read. */
    void releaseUndoneWrites(@Nullable AccessKind readKind) {
        undoneInserts.convertSavepoint(getTable(), readKind);
        if (reservations != null) {
            reservations.keepUnusedLocks();
        }
        releaseUnusedLocks();
    }

    /** A later statement of a replay may need the locks of an undone one. */
    void releaseUnusedLocks() {
        if (reservations != null) {
            reservations.releaseUnusedLocks();
        }
        if (undoneInserts.hasUnusedLocks() && !getPolicy().isReplay() && settings.hasLockOwner()) {
            services.locks()
                    .requestWeakLocks(
                            settings.getLockOwner(), undoneInserts.takeAbsentKeyLocks(), LockPurpose.PROGRESS);
            services.locks().releaseUnusedLocks(settings.getLockOwner(), undoneInserts.takeUnusedLocks(getTable()));
        }
    }

    void discardStatement() {
        undoneInserts.clearInserts();
        snapshot.closeCursors();
        locks.endExecution();
        if (parentLocks != null) {
            parentLocks.discardStatement();
        }
        getTable().discardStatement();
    }

    CommitRequest.Encoded takeWriteset(long transactionId, @Nullable CommitTag tag, ChainHeader chain) {
        updateLocks.recordOutcome(getTable().getAccesses(), false);
        CommitRequest.Encoded writeset = WritesetBuilder.buildWriteset(transactionId, tag, chain, getTable());
        table = null;
        return writeset;
    }

    void releaseResources() {
        if (chainedStatement != null) {
            chainedStatement.leaveChain();
        }
        if (table != null) {
            // A transaction that ends in a replay was about to write, and one of its responses has differed.
            updateLocks.recordOutcome(
                    table.getAccesses(),
                    getPolicy().isReplay() || (lastAdvance != null && lastAdvance.isCompletedExceptionally()));
        }
        if (reservations != null && !getPolicy().isReplay()) {
            reservations.getQueue().recordEnd(table == null);
        }
        services.memoryBudget().releaseReservation(reservedBytes);
        reservedBytes = 0;
    }

    /** Discards the execution, and starts to move the snapshot past every commit so far. */
    RestartStatementException restartOnLatestSnapshot() {
        long seqno = services.appliedState().getWindow().getCertifiedSeqno();
        // The cursors must be closed before the snapshot under them is.
        discardStatement();
        lastAdvance = snapshot.advanceAfter(snapshot.awaitSeqno(seqno), getTable());
        return new RestartStatementException(lastAdvance);
    }

    @CanIgnoreReturnValue
    private boolean lockEntry(TableEntry entry, AccessKind kind, LockWaitPolicy policy) {
        Write write = getTable().findWrite(entry);
        boolean hasDelta = write != null && write.delta() != null;
        if (hasDelta) {
            services.contention().recordObservedCounter(entry.key);
        }
        // Beside an increment lock, a shared lock excludes the same. Only exclusive upgrades wait behind each other.
        if (!lockAndRecord(
                entry, hasDelta && kind == AccessKind.SHARED ? AccessKind.EXCLUSIVE : kind, ColumnMask.ALL, policy)) {
            return false;
        }
        reserveMemory();
        return true;
    }

    @CanIgnoreReturnValue
    private boolean lockAndRecord(TableEntry entry, AccessKind kind, long columnMask, LockWaitPolicy policy) {
        boolean needsLock = !locks.getPending().isLocked(entry, kind);
        if (policy != LockWaitPolicy.WAIT) {
            if (!locks.addRead(entry.createAccess(kind, columnMask), policy)) {
                return false;
            }
            needsLock = false;
        }
        Access access = getTable().addAccess(entry, kind, columnMask);
        if (needsLock) {
            locks.getPending().addRead(entry, locks.chooseReadLock(access));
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
            locks.addCurrentRead(entry.createAccess(kind, columnMask | ColumnMask.EXISTENCE));
        }
        if (getTable().getAccesses().size() > accessCount && ReadCompactor.isPlainRead(kind, entry.key)) {
            readCompactor.recordRead(getTable());
        }
    }

    private void lockAndWrite(
            TableEntry entry, AccessKind kind, long columnMask, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        locks.addWrite(entry, addWrite(entry, kind, columnMask, value, delta));
    }

    @CanIgnoreReturnValue
    private Access addWrite(
            TableEntry entry, AccessKind kind, long columnMask, byte @Nullable [] value, @Nullable GuardedDelta delta) {
        if (value == null && kind == AccessKind.WRITE && entry.end == null && parentLocks != null) {
            parentLocks
                    .getCascadeGuard()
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
            if (reservations != null) {
                reservations.getQueue().recordRead(write, columnMask);
            }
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
                locks.addGap(from, to, policy);
            } else if (kind != null && !kind.isColumnRead()) {
                locks.addRead(new Access(kind, from, to, columnMask | ColumnMask.EXISTENCE), policy);
            }
        }

        @Override
        public void recordRange(byte[] from, byte[] to, long entryCount) {
            if (kind == null) {
                return;
            }
            locks.getPending().rowCount += entryCount;
            if (Arrays.compareUnsigned(from, to) < 0) {
                if (awaitsInserts) {
                    locks.addGap(from, to, policy);
                }
                if (awaitsInserts && kind == AccessKind.SNAPSHOT_READ) {
                    locks.addExaminedRead(new Access(AccessKind.READ, from, to, columnMask | ColumnMask.EXISTENCE));
                }
                TableEntry entry = getTable().getEntry(from, to);
                if (kind.isColumnRead()) {
                    addRead(entry, kind, columnMask);
                } else {
                    lockAndRecord(entry, kind, columnMask | ColumnMask.EXISTENCE, policy);
                }
                updateLocks.trackRead(entry.createAccess(kind, columnMask | ColumnMask.EXISTENCE));
            }
        }
    }
}
