package io.blipdb.replication.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockCapacity;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one statement, over all its executions. An execution does not wait, and only records what it needs. A {@link
 * LockAcquisition} then takes those locks together and validates them. If a row has changed since the snapshot, the statement
 * is executed again on a newer one, with its locks held.
 */
final class StatementLocks {
    /** A statement that reads more rows would keep losing to small writers, so it locks what it has read. */
    static final int LARGE_ROW_COUNT = 1000;

    private final TransactionData data;
    private final TransactionSettings settings;
    private final StatementRestarts restarts;

    /** Whether an earlier statement has locks that exclude. */
    private boolean holdsEarlierLocks;

    /** Every commit up to this one preceded the statement. */
    private final long startSeqno;

    private boolean hasFirstSnapshotRead;
    private int earlierRequestCount;

    private PendingLocks pending = new PendingLocks();
    private @Nullable ImmediateLocks immediateLocks;
    private @Nullable LockAcquisition acquisition;

    /** The snapshot of a first statement follows its start, and a replay's locks are not those of earlier statements. */
    StatementLocks(TransactionData data, boolean isFirst, boolean takesSnapshot) {
        this.data = data;
        this.settings = data.getSettings();
        this.restarts = new StatementRestarts(data, takesSnapshot);
        this.holdsEarlierLocks = !isFirst && settings.holdsAcknowledgedLocks();
        this.startSeqno = isFirst ? 0 : data.getServices().appliedState().getAppliedSeqno();
    }

    PendingLocks getPending() {
        return pending;
    }

    StatementRestarts getRestarts() {
        return restarts;
    }

    ImmediateLocks getImmediateLocks() {
        if (immediateLocks == null) {
            immediateLocks = new ImmediateLocks(data, this, startSeqno);
        }
        return immediateLocks;
    }

    /** Forgets what the current execution needs. */
    void endExecution() {
        pending = new PendingLocks();
        ParentLocks parents = data.findParentLocks();
        if (parents != null) {
            parents.endExecution();
        }
    }

    /** After a statement's failure, returns whether it failed for want of a lock, and so has shown nothing. */
    boolean hasFailedAcquisition() {
        return pending.isAcquiring && restarts.isAllowed();
    }

    /** Returns the lock of the locking {@code read}. */
    Lock chooseReadLock(Access read) {
        return settings.getPolicy().children() == null || read.kind() != AccessKind.EXCLUSIVE
                ? Lock.of(read)
                : data.getParentLocks().chooseLock(read);
    }

    /** Adds the lock of a locking read, and returns false if SKIP_LOCKED skips it. */
    @CanIgnoreReturnValue
    boolean addRead(Access read, LockWaitPolicy waitPolicy) {
        Lock lock = chooseReadLock(read);
        switch (waitPolicy) {
            case WAIT -> pending.addRead(lock);
            case NOWAIT -> getImmediateLocks().addRequiredLock(lock);
            case SKIP_LOCKED -> {
                return getImmediateLocks().tryAddLock(lock);
            }
        }
        return true;
    }

    /** See {@link io.blipdb.replication.Transaction#lockScannedRow}. A replay keeps the locks that the original has got. */
    void addScannedRow(byte[] key, AccessKind kind, LockWaitPolicy waitPolicy) {
        if (getKind() == StatementKind.BACKGROUND || settings.getPolicy().isReplay() || !hasVersion6()) {
            return;
        }
        // A row that the transaction has written is locked already, or has its delta, which must not become exclusive.
        if (data.getTable().findWrite(key, data.getWriteCount()) == null) {
            pending.getScannedRows().addLock(Lock.ofKey(key, RowLockMode.of(kind)), waitPolicy);
        }
    }

    boolean hasVersion6() {
        return data.getServices().appliedState().getClusterVersion() >= VersionRange.VERSION_6;
    }

    void addTableLock(Lock tableLock) {
        pending.locksTables = true;
        pending.addRead(tableLock);
    }

    void addWrite(TableEntry entry, Access write) {
        if (!pending.isLocked(entry, write.kind())) {
            pending.addWrite(write, Lock.of(write), LockSets.MAX_LOCK_COUNT);
        }
    }

    /** It takes a lock also if the transaction has locked the absent key. Further requests lock the keys that a client chose. */
    void addInsert(Access write) {
        recordInsert();
        boolean isClaim = getKind() == StatementKind.WRITE || getKind() == StatementKind.LOCKING_WRITE;
        pending.addWrite(
                write,
                Lock.ofInsert(write.key()),
                isClaim ? LockCapacity.MAX_OPTIONAL_LOCK_COUNT : LockSets.MAX_LOCK_COUNT);
    }

    /**
     * Adds the lock of an insert whose key exists. That is a shared lock, as in InnoDB, except for a transaction's first lock: two
     * transactions that went on to update the row would deadlock.
     */
    void addDuplicate(TableEntry entry) {
        addWrite(entry, entry.createAccess(holdsEarlierLocks ? AccessKind.SHARED : AccessKind.WRITE, ColumnMask.ALL));
    }

    /** A dry run holds no locks, but has to predict those of a transaction that does. */
    void assumeEarlierLocks() {
        holdsEarlierLocks = true;
    }

    private void recordInsert() {
        pending.firstInsertIndex = Math.min(pending.firstInsertIndex, data.getWriteCount() - 1);
    }

    /** Returns the ranges of consecutive keys that the execution has inserted, also beyond the limits of its pending locks. */
    InsertedRanges findInsertedRanges() {
        if (data.getWriteCount() - pending.firstInsertIndex < InsertedRanges.MIN_KEY_COUNT
                || getKind().isSingleStatement()
                || !hasVersion6()) {
            return InsertedRanges.EMPTY;
        }
        var ranges =
                InsertedRanges.ofWrites(data.getTable().listWritesAfter(pending.firstInsertIndex), settings::isHeld);
        data.recordInsertedRanges(ranges.locks());
        return ranges;
    }

    void addIndexEntry(byte[] key, boolean isInsert) {
        if (isInsert) {
            recordInsert();
        }
        Lock lock = isInsert ? Lock.ofInsert(key) : Lock.ofKey(key, RowLockMode.EXCLUSIVE);
        pending.writtenEntries = PendingLocks.appendIfRoom(pending.writtenEntries, lock);
    }

    /** Adds the reference lock of {@code parent}. A replay ignores a lock that followed its check. */
    void addParent(TableEntry parent, boolean exists) {
        boolean isReplay = settings.getPolicy().isReplay();
        if (getKind() == StatementKind.BACKGROUND || (isReplay && !exists)) {
            return;
        }
        if (!exists) {
            pending.addAbsentParent(parent);
            return;
        }
        pending.addReference(parent, isReplay);
        if (getKind().isSingleStatement()) {
            return;
        }
        data.getParentLocks().recordReference(parent.key);
        if (restarts.isStarving() && restarts.isAllowed() && !isReplay) {
            // The parent may be deleted during the wait for its lock. That lock then prevents a further restart.
            pending.currentReads = PendingLocks.appendIfRoom(
                    pending.currentReads, parent.createAccess(AccessKind.REFERENCE, ColumnMask.EXISTENCE));
        }
    }

    /** Adds a locking read's absent {@code key}, or its range up to {@code end}, which gets no lock. */
    void addGap(byte[] key, byte @Nullable [] end, LockWaitPolicy waitPolicy) {
        // A replay must not wait for an insert that followed the original read.
        if (waitPolicy == LockWaitPolicy.SKIP_LOCKED || settings.getPolicy().isReplay()) {
            return;
        }
        Lock gap = Lock.ofRange(key, end, RowLockMode.SHARED);
        if (waitPolicy == LockWaitPolicy.NOWAIT) {
            pending.immediateGaps = appendGap(pending.immediateGaps, gap);
        } else {
            pending.gaps = appendGap(pending.gaps, gap);
        }
        // The inserter may commit between the snapshot and the search for its lock.
        addCurrentRead(new Access(AccessKind.READ, key, end, ColumnMask.EXISTENCE));
    }

    /** At the limit, the uncommitted inserts into {@code gaps} replace them. */
    private List<Lock> appendGap(List<Lock> gaps, Lock gap) {
        if (gaps.size() < 2 * LockSets.MAX_LOCK_COUNT) {
            return SharedLists.append(gaps, gap);
        }
        pending.hasEarlyGapSearch |= !restarts.hasBarrier();
        List<Lock> remainingGaps = new ArrayList<>(List.of(gap));
        data.getServices().locks().getTable().listInsertLocks(settings.getLockOwner(), gaps).stream()
                .limit(LockSets.MAX_LOCK_COUNT)
                .forEach(insert -> remainingGaps.add(Lock.ofRange(insert.key(), insert.end(), RowLockMode.SHARED)));
        return remainingGaps;
    }

    /** Adds a read without a lock that must see the latest commits. The snapshot of a single statement is current anyway. */
    void addCurrentRead(Access read) {
        if (!getKind().isSingleStatement() && restarts.validatesUnlockedReads()) {
            pending.currentReads = PendingLocks.appendCoverable(pending.currentReads, read);
        }
    }

    /** Like {@link #addCurrentRead} for all certified plain reads. After its restarts the statement locks them. */
    void addCurrentPlainReads() {
        pending.hasCurrentPlainReads |= !getKind().isSingleStatement() && restarts.isAllowed();
    }

    /** See {@link PendingLocks#programReads}. */
    void addProgramRead(Access read) {
        if (restarts.isAllowed() && !settings.getPolicy().isReplay()) {
            pending.programReads = PendingLocks.appendCoverable(pending.programReads, read);
        }
    }

    /** Its references take no locks, so only certification finds the commit of a parent's holder. A conflict retries it. */
    void certifyProgramReadsOfSingleStatement() {
        if (getKind().isSingleStatement()) {
            if (pending.dependsOnParentHolders() && restarts.isAllowed()) {
                pending.programReads.forEach(data.getTable()::addAccess);
            }
            pending.programReads = List.of();
        }
    }

    /** Counts a request of {@link EarlierLocks}, and returns false if it must be omitted. */
    boolean tryCountEarlierRequest() {
        // One for each read so far, and one for changed rows. A lock that depends on the time is new in every
        // execution.
        if (earlierRequestCount > pending.immediateReadCount) {
            return false;
        }
        earlierRequestCount++;
        return true;
    }

    void recordFirstSnapshotRead() {
        hasFirstSnapshotRead = true;
    }

    /** Returns whether the statement has made the transaction's first plain read at REPEATABLE READ. */
    boolean hasFirstSnapshotRead() {
        return hasFirstSnapshotRead;
    }

    void addExaminedRead(Access read) {
        pending.examinedReads = PendingLocks.appendCoverable(pending.examinedReads, read);
    }

    /** Returns whether the pending locks may be in keyspaces that later statements no longer lock or write. */
    boolean hasOutdatedDefinition() {
        for (int index = 0; index < pending.definitionReads.size(); index++) {
            if (data.getSnapshot().hasLaterConflict(pending.definitionReads.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the statement could starve unless it locks its plain reads too. */
    boolean locksPlainReads() {
        boolean mayStarve = restarts.isStarving() || pending.rowCount > LARGE_ROW_COUNT;
        return switch (getKind()) {
            case QUERY, CONTENDED_QUERY -> false;
            case WRITE, APPEND, COUNTED_APPEND, LOCKING_WRITE -> mayStarve;
            case AUTOCOMMIT -> mayStarve && data.getWriteCount() > 0;
            case BACKGROUND -> restarts.isStarving();
        };
    }

    /** See {@link io.blipdb.replication.StatementControl#disableStatementRestart}. */
    void disableRestart() {
        boolean filtersRows = !pending.currentReads.isEmpty();
        BlockingTransactions.awaitCompletion(acquireLocks(true));
        restarts.disableRestart(filtersRows);
    }

    /** With {@code isExecuting}, the execution continues afterwards. */
    CompletableFuture<@Nullable Void> acquireLocks(boolean isExecuting) {
        TransactionException lockLoss = settings.findLockLoss();
        if (lockLoss != null) {
            throw lockLoss;
        }
        ParentLocks parents = data.findParentLocks();
        if (pending.isEmpty()
                && (parents == null || !parents.areRequired())
                && !data.getSnapshot().isUnverified()
                && !locksPlainReads()) {
            data.checkReservations();
            return ReplicatedTransaction.COMPLETED;
        }
        pending.isAcquiring = true;
        if (pending.hasUndoneWrites) {
            data.removeUndoneInsertFlags();
            PredictedLocks predictedLocks = data.findPredictedLocks();
            if (predictedLocks != null) {
                predictedLocks.releaseUndoneInserts(pending);
            }
        }
        if (acquisition == null) {
            acquisition = new LockAcquisition(data, this);
        }
        return acquisition.start(isExecuting);
    }

    /** Follows the validation of the statement's last execution. */
    void releaseSkippedRows() {
        if (immediateLocks != null) {
            immediateLocks.releaseUnusedLocks();
        }
    }

    /** Returns whether the statement was restarted after a request through the log, which served as its read barrier. */
    boolean followsLogRound() {
        return acquisition != null && acquisition.followsLogRound();
    }

    /** See {@link io.blipdb.replication.StatementControl#releaseUnconfirmedLocks}. */
    void releaseUnconfirmedLocks(Collection<Integer> keyspaceIds) {
        if (hasOnlyUnconfirmedLocks(keyspaceIds)) {
            data.getServices().locks().releaseKeyspaceLocks(settings.getLockOwner(), keyspaceIds);
        }
        if (acquisition != null) {
            acquisition.releaseDefinitionLocks();
        }
    }

    /** See {@link io.blipdb.replication.StatementControl#releaseUnconfirmedWriteLocks}. */
    void releaseUnconfirmedWriteLocks(Collection<Integer> keyspaceIds) {
        if (hasOnlyUnconfirmedLocks(keyspaceIds)) {
            LockManager manager = data.getServices().locks();
            List<Lock> writeLocks = manager.getTable().listHeldLocks(settings.getLockOwner()).stream()
                    .filter(lock -> lock.mode() != RowLockMode.SHARED
                            && lock.mode() != RowLockMode.REFERENCE
                            && keyspaceIds.contains(Keys.getKeyspaceId(lock.key())))
                    .toList();
            manager.releaseUnusedLocks(settings.getLockOwner(), writeLocks);
        }
    }

    /** Returns false if an earlier statement has locked or written in {@code keyspaceIds}, or if there is no lock owner. */
    private boolean hasOnlyUnconfirmedLocks(Collection<Integer> keyspaceIds) {
        Predicate<Access> needsLock = access -> access.kind() != AccessKind.READ
                && access.kind() != AccessKind.SNAPSHOT_READ
                && keyspaceIds.contains(Keys.getKeyspaceId(access.key()));
        return settings.hasLockOwner()
                && data.getTable().getEarlierAccesses().stream().noneMatch(needsLock);
    }

    private StatementKind getKind() {
        return settings.getPolicy().kind();
    }
}
