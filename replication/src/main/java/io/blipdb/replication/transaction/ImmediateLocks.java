package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockManager.Availability;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The locks of one statement's NOWAIT and SKIP LOCKED reads, whose requests do not queue for rows. */
final class ImmediateLocks {
    /** As the {@code sinceSeqno} of a request, it lets no commit make a row unavailable. */
    private static final long IGNORES_COMMITS = Long.MAX_VALUE;

    private final TransactionData data;
    private final StatementLocks statement;
    private final StatementRestarts restarts;
    private final TransactionSnapshot snapshot;
    private final LockManager manager;
    private final LockOwner owner;
    private final Set<Lock> deniedLocks = new HashSet<>();

    /** The optional locks that an execution has requested, and that later ones do not request again. */
    private final Set<Lock> triedLocks = new HashSet<>();

    /** The locks that SKIP LOCKED was granted. A later execution may choose other rows. */
    private final List<Lock> skippingLocks = new ArrayList<>();

    private @Nullable ScanTurns scanTurns;
    private long startSeqno;

    ImmediateLocks(TransactionData data, StatementLocks statement, long startSeqno) {
        this.data = data;
        this.statement = statement;
        this.restarts = statement.getRestarts();
        this.snapshot = data.getSnapshot();
        this.manager = data.getServices().locks();
        this.owner = data.getSettings().getLockOwner();
        this.startSeqno = startSeqno;
    }

    /** Adds the {@code lock} of a NOWAIT read. A range that overlaps only other ranges is left to certification. */
    void addRequiredLock(Lock lock) {
        PendingLocks pending = statement.getPending();
        if (data.getSettings().isHeld(lock)) {
            pending.addRead(lock);
        } else if (!deniedLocks.contains(lock)) {
            pending.immediateLocks = append(pending.immediateLocks, lock);
        } else if (lock.end() == null) {
            throw refuseLockedRow();
        } else {
            addBetweenAbsentKeys(lock);
        }
    }

    /** Adds the {@code locks} on the rows that a NOWAIT read has rejected, as far as they leave half of the table to others. */
    void addScannedRows(List<Lock> locks) {
        Set<Lock> missingLocks = new HashSet<>(manager.getTable().listNewLocks(owner, locks));
        List<Lock> newLocks = LockSets.mergeLocks(statement.getPending().immediateLocks, missingLocks).stream()
                .filter(missingLocks::contains)
                .toList();
        if (newLocks.stream().anyMatch(deniedLocks::contains)) {
            throw refuseLockedRow();
        }
        if (data.getSettings().hasRoom(newLocks)) {
            newLocks.forEach(this::addRequiredLock);
        }
    }

    /** Takes those of the optional {@code locks} that are free. Returns null if there are none, or the table has no room. */
    @Nullable
    CompletableFuture<@Nullable Void> requestFreeLocks(List<Lock> locks) {
        List<Lock> freeLocks = manager.getTable().listNewLocks(owner, locks).stream()
                .filter(lock ->
                        !triedLocks.contains(lock) && manager.getAvailability(owner, lock) == Availability.UNKNOWN)
                .toList();
        if (freeLocks.isEmpty() || !data.getSettings().hasRoom(freeLocks)) {
            return null;
        }
        triedLocks.addAll(freeLocks);
        return restarts.recordBarrier(manager.requestAvailableLocks(
                        owner, freeLocks, freeLocks, freeLocks.size(), IGNORES_COMMITS)
                .exceptionallyCompose(failure -> failure instanceof TransactionException exception
                                && exception.getReason() == Reason.LOCK_TABLE_FULL
                        ? ReplicatedTransaction.COMPLETED
                        : CompletableFuture.<@Nullable Void>failedFuture(failure)));
    }

    /** Requests the pending locks of NOWAIT reads. Those that do not fit in the request stay pending. */
    void acquireRequiredLocks() {
        List<Lock> requiredLocks = statement.getPending().immediateLocks;
        List<Lock> locks = LockSets.takeRequest(requiredLocks);
        restarts.awaitOrRestart(requestAvailableLocks(locks, locks.size(), IGNORES_COMMITS));
        statement.getPending().immediateLocks = List.of();
        requiredLocks.forEach(this::addRequiredLock);
    }

    TransactionException refuseLockedRow() {
        statement.getPending().isAcquiring = true;
        return new TransactionException(Reason.LOCK_NOT_AVAILABLE, "The row is locked");
    }

    /** Adds the {@code lock} of a SKIP LOCKED read, or returns false if it is unavailable. */
    boolean tryAddLock(Lock lock) {
        recordSkippingRead();
        Availability availability = getAvailability(lock);
        while (availability == Availability.UNKNOWN) {
            restarts.awaitOrRestart(requestAvailableKeys(LockSets.takeRequest(List.of(lock)), 1));
            availability = getAvailability(lock);
        }
        if (availability == Availability.HELD) {
            statement.getPending().addRead(lock);
        }
        return availability == Availability.HELD;
    }

    /**
     * Precedes a SKIP LOCKED scan. If the snapshot cannot move, the scan alone sees the latest commits, so that only a changed
     * row of its result causes a replay.
     */
    void beginSkippingScan() {
        if (!restarts.tryPreferLatestSnapshot()) {
            examineLatestSnapshot();
        }
        recordSkippingRead();
    }

    RowReservation beginReservation(long rowCount, AccessKind kind) {
        beginSkippingScan();
        if (scanTurns == null) {
            scanTurns = new ScanTurns(data, this);
        }
        return new LockReservation(statement, scanTurns, restarts.isAllowed() ? rowCount : 0, kind);
    }

    /** Makes the SKIP LOCKED scans of this execution see the latest commits, and returns the seqno of their snapshot. */
    @CanIgnoreReturnValue
    long examineLatestSnapshot() {
        long seqno = snapshot.examineLatest().getSeqno();
        if (statement.hasOutdatedDefinition()) {
            throw restarts.restartStaleStatement();
        }
        return seqno;
    }

    /**
     * Returns whether SKIP LOCKED can lock {@code lock}. A row that was committed while the statement ran was locked during it, so
     * skipping it needs no new snapshot. The locks that a move has taken over include every row that the original has returned.
     */
    Availability getAvailability(Lock lock) {
        if (deniedLocks.contains(lock)
                || data.getServices().appliedState().getWindow().hasConflict(lock.toAccess(), getStatementSeqno())) {
            return Availability.UNAVAILABLE;
        }
        Availability availability = manager.getAvailability(owner, lock);
        return availability == Availability.UNKNOWN && data.getPolicy().replay() == LockPolicy.Replay.MOVE
                ? Availability.UNAVAILABLE
                : availability;
    }

    /** Takes the first {@code maxCount} of {@code keys} that are available. */
    CompletableFuture<@Nullable Void> requestAvailableKeys(List<Lock> keys, int maxCount) {
        return requestAvailableLocks(keys, maxCount, getStatementSeqno());
    }

    /** Records the {@code locks} that a shared scan has got for this statement, after its barrier. */
    void recordSkippingLocks(List<Lock> locks) {
        restarts.recordBarrier();
        skippingLocks.addAll(locks);
    }

    /** Releases {@code lock} without a wait, if only an earlier execution of this statement has needed it. */
    boolean tryReleaseSkippingLock(Lock lock) {
        if (data.getTable().needsLock(lock) || !skippingLocks.remove(lock)) {
            return false;
        }
        manager.releaseUnusedLocks(owner, List.of(lock));
        return true;
    }

    /** Releases the rows that only discarded executions have chosen. */
    void releaseUnusedLocks() {
        skippingLocks.removeIf(data.getTable()::needsLock);
        manager.releaseUnusedLocks(owner, List.copyOf(skippingLocks));
        skippingLocks.clear();
    }

    /** The rows that a SKIP LOCKED read omits are not certified. */
    private void recordSkippingRead() {
        statement.getPending().skipsLockedRows = true;
        ParentLocks parents = data.findParentLocks();
        if (parents != null) {
            parents.getCascadeGuard().recordUncertifiedRead();
        }
    }

    /** Fails if a denied {@code range} has a locked row, and otherwise adds it without its locked absent keys. */
    private void addBetweenAbsentKeys(Lock range) {
        if (!manager.getTable().listInsertLocks(owner, List.of(range)).isEmpty()) {
            throw refuseLockedRow();
        }
        Set<byte[]> absentKeys = new TreeSet<>(Arrays::compareUnsigned);
        for (Lock lock : manager.getTable().listKeyLocks(owner, range)) {
            if (snapshot.readValue(lock.key()) != null) {
                throw refuseLockedRow();
            }
            absentKeys.add(lock.key());
        }
        byte[] start = range.key();
        for (byte[] key : absentKeys) {
            addSubrange(range, start, key);
            start = Keys.getSuccessor(key);
        }
        if (!absentKeys.isEmpty()) {
            addSubrange(range, start, range.getExclusiveEnd());
            statement.addCurrentRead(new Access(AccessKind.READ, range.key(), range.end(), ColumnMask.ALL));
        }
    }

    private void addSubrange(Lock range, byte[] start, byte[] end) {
        if (Arrays.compareUnsigned(start, end) < 0) {
            addRequiredLock(Lock.ofRange(start, end, range.mode()));
        }
    }

    private CompletableFuture<@Nullable Void> requestAvailableLocks(List<Lock> locks, int maxCount, long sinceSeqno) {
        if (restarts.isAllowed() && statement.hasOutdatedDefinition()) {
            throw restarts.restartStaleStatement();
        }
        boolean isRequired = sinceSeqno == IGNORES_COMMITS;
        CompletableFuture<@Nullable Void> answer =
                manager.requestAvailableLocks(owner, locks, locks, maxCount, sinceSeqno);
        return snapshot.continueAfter(restarts.recordBarrier(answer), () -> {
            if (!isRequired && !data.getPolicy().isReplay()) {
                locks.stream()
                        .filter(lock -> lock.end() == null && manager.getTable().holdsLock(owner, lock))
                        .forEach(skippingLocks::add);
            }
            Lock tableWait = owner.findTableWait();
            if (tableWait != null) {
                // NOWAIT of a locked row fails without that wait.
                boolean deniesRow = isRequired
                        && deniedLocks.addAll(locks.stream()
                                .filter(lock -> manager.getAvailability(owner, lock) == Availability.UNAVAILABLE)
                                .toList());
                return deniesRow ? ReplicatedTransaction.COMPLETED : awaitTableLock(tableWait);
            }
            // A commit after an unverified snapshot may precede the statement, and is then no reason to skip a row.
            if (isRequired || !snapshot.isUnverified()) {
                deniedLocks.addAll(manager.getTable().listDenied(owner, locks, maxCount));
            }
            return ReplicatedTransaction.COMPLETED;
        });
    }

    /** As in MySQL, SKIP LOCKED and NOWAIT wait for a table lock. The rows that were locked before that wait may be free. */
    private CompletableFuture<@Nullable Void> awaitTableLock(Lock tableWait) {
        CompletableFuture<@Nullable Void> wait = manager.acquireLocks(
                owner,
                List.of(tableWait),
                List.of(),
                LockPurpose.PROGRESS,
                data.getSettings().getLockWaitTimeoutNanos());
        return snapshot.continueAfter(wait == null ? ReplicatedTransaction.COMPLETED : wait, () -> {
            deniedLocks.clear();
            startSeqno = data.getServices().appliedState().getAppliedSeqno();
            return ReplicatedTransaction.COMPLETED;
        });
    }

    private long getStatementSeqno() {
        return Math.max(startSeqno, snapshot.getCurrent().getSeqno());
    }
}
