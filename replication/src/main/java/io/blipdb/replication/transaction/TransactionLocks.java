package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.StatementClaims.concat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.RowReservation;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockCapacity;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.lock.LockManager.Availability;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockPurpose;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import io.blipdb.replication.metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one transaction. A statement executes without a wait and only claims locks. Its confirmation then takes
 * them together, and checks that no commit has changed their rows since the snapshot. If one has, the statement is
 * executed again on a newer snapshot, with its locks held.
 */
final class TransactionLocks {
    /** A statement that reads more rows would keep losing to small writers, so it locks what it has read. */
    private static final int LARGE_ROW_COUNT = 1000;

    /** A statement of any size does so once it has been executed in vain this often. */
    private static final int MAX_STALE_EXECUTION_COUNT = 2;

    /** One wait covers all earlier inserts into what a statement has read. The limit keeps later ones from starving it. */
    private static final int MAX_INSERT_WAIT_COUNT = 2;

    private static final long MAX_UPDATE_LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The transaction's record of the current statement. */
    interface Statement {
        List<Access> getAccesses();

        /** Returns the accesses of the statements before this one. */
        List<Access> getEarlierAccesses();

        boolean hasWrites();

        /** Unlike {@link #hasWrites}, this ignores the earlier statements. */
        boolean hasOwnWrites();

        /** Returns the writes of this statement. */
        List<Write> listOwnWrites();

        /** Returns whether an earlier statement has written a key of {@code access}. */
        boolean hasEarlierWrite(Access access);

        /** Returns whether an access of the transaction may rely on the key lock {@code lock}. */
        boolean needsLock(Lock lock);

        /** Adds {@code read} to the statement's accesses, for the rest of the transaction. */
        void certifyRead(Access read);

        /** Adds the wait for the disk space of the statement's deletions to {@code confirmation}. */
        CompletableFuture<@Nullable Void> reserveDiskSpaceAfter(
                CompletableFuture<@Nullable Void> confirmation, boolean isRestartable);

        /** Discards the execution, and starts to move the snapshot past every commit so far. */
        RestartStatementException restartOnLatestSnapshot();
    }

    private final TransactionServices services;
    private final LockManager manager;
    private final TransactionSettings settings;
    private final TransactionSnapshot snapshot;
    private final Statement statement;
    private final StatementClaims claims = new StatementClaims();
    private final CascadeGuard cascadeGuard = new CascadeGuard();
    private final DeferredParentLocks deferredParents = new DeferredParentLocks();
    private final CounterReservations reservations;

    /** The parents of the child rows that the transaction has written. */
    private final NavigableSet<byte[]> referencedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The locks that NOWAIT or SKIP LOCKED did not get during the current statement. */
    private @Nullable Set<Lock> deniedLocks;

    private @Nullable ScanTurns scanTurns;
    private boolean restartAllowed = true;
    private boolean isConfirming;
    private boolean hasAwaitedHolders;

    /** Whether the snapshot is that of an earlier statement, so that it may lack an acknowledged commit. */
    private boolean hasEarlierSnapshot;

    /** Whether such a snapshot could not move before a locking read began to send its rows. */
    private boolean streamsEarlierSnapshot;

    /** Whether an earlier statement has confirmed locks that exclude. */
    private boolean holdsEarlierLocks;

    private boolean followsLogRound;

    /** Whether a barrier or a lock request of this statement brings every commit that was acknowledged before it. */
    private boolean hasBarrier = true;

    /** Whether every lock of the transaction is from an unconfirmed execution of this statement, unknown to the client. */
    private boolean holdsOnlyUnconfirmedLocks;

    /**
     * The locks that the unconfirmed executions of this statement have requested and the transaction did not hold. If it kept
     * them while it waits, it would lock out of key order.
     */
    private List<Lock> provisionalLocks = List.of();

    /** The locks that SKIP LOCKED was granted during this statement. A later execution may choose other rows. */
    private final List<Lock> skippingLocks = new ArrayList<>();

    /** The lock that {@link #acquireUpdateLock} has requested. */
    private @Nullable Lock updateLock;

    /** The shared locks that this statement has requested on its catalog records. */
    private List<Lock> definitionLocks = List.of();

    private int staleExecutionCount;
    private int outdatedDefinitionCount;
    private int insertWaitCount;
    private boolean hasAwaitedParents;
    private boolean hasTriedAdvance;

    /** Whether an earlier read, or a pinned snapshot, has kept {@link #preferLatestSnapshot} from moving the snapshot. */
    private boolean isAdvanceRefused;

    private long statementStartSeqno;

    TransactionLocks(
            TransactionServices services,
            TransactionSettings settings,
            TransactionSnapshot snapshot,
            Statement statement) {
        this.services = services;
        this.manager = services.locks();
        this.settings = settings;
        this.snapshot = snapshot;
        this.statement = statement;
        this.reservations = new CounterReservations(services, settings, snapshot);
    }

    /** Starts a statement other than the first. */
    void beginStatement(boolean startsWithBarrier) {
        hasBarrier = startsWithBarrier;
        hasEarlierSnapshot = !startsWithBarrier;
        streamsEarlierSnapshot = false;
        holdsEarlierLocks = settings.hasLockOwner() && settings.getLockOwner().holdsAcknowledgedLocks();
        discardClaims();
        deniedLocks = null;
        skippingLocks.clear();
        scanTurns = null;
        restartAllowed = true;
        hasAwaitedHolders = false;
        holdsOnlyUnconfirmedLocks = false;
        provisionalLocks = List.of();
        followsLogRound = false;
        definitionLocks = List.of();
        staleExecutionCount = 0;
        outdatedDefinitionCount = 0;
        insertWaitCount = 0;
        hasAwaitedParents = false;
        hasTriedAdvance = false;
        isAdvanceRefused = false;
        statementStartSeqno = services.appliedState().getAppliedSeqno();
    }

    void discardClaims() {
        isConfirming = false;
        claims.clear();
        deferredParents.endExecution();
    }

    StatementClaims getClaims() {
        return claims;
    }

    CascadeGuard getCascadeGuard() {
        return cascadeGuard;
    }

    CounterReservations getReservations() {
        return reservations;
    }

    /** After a statement's failure, returns whether it failed for want of a lock, and so has shown nothing. */
    boolean hasFailedConfirmation() {
        return isConfirming && restartAllowed;
    }

    /** Claims the lock of a locking read, and returns false if SKIP_LOCKED skips it. */
    @CanIgnoreReturnValue
    boolean claimRead(Access read, LockWaitPolicy policy) {
        return claimLock(chooseReadLock(read), policy);
    }

    @CanIgnoreReturnValue
    private boolean claimLock(Lock lock, LockWaitPolicy policy) {
        boolean isClaimed = switch (policy) {
            case WAIT -> true;
            case SKIP_LOCKED -> tryLockKey(lock);
            case NOWAIT -> claimImmediately(lock);
        };
        if (isClaimed) {
            claims.addRead(lock);
        }
        return isClaimed || policy == LockWaitPolicy.NOWAIT;
    }

    void claimTable(Lock tableLock) {
        claims.locksTables = true;
        claims.addRead(tableLock);
    }

    /**
     * Returns the lock of the locking {@code read}. The lock of a written row was chosen by its write. A replay holds its parent
     * locks already.
     */
    Lock chooseReadLock(Access read) {
        Lock lock = Lock.of(read);
        if (read.kind() != AccessKind.EXCLUSIVE
                || !settings.excludesReferences()
                || (read.end() == null && statement.hasEarlierWrite(read))) {
            return lock;
        }
        Lock parentLock = lock.withMode(RowLockMode.PARENT);
        if (!settings.ignoresOpenInserts() && !passesReferences(read)) {
            return parentLock;
        }
        if (excludesReaders() && !holdsLock(parentLock)) {
            cascadeGuard.recordParent(lock);
            deferredParents.addParent(lock, settings.getChildKeyspaces());
        }
        return lock;
    }

    /** Returns whether the parent lock for {@code read} is one of the {@link DeferredParentLocks}. */
    private boolean passesReferences(Access read) {
        StatementKind kind = settings.getStatementKind();
        boolean isLockingRead = kind == StatementKind.QUERY || kind == StatementKind.LOCKING_WRITE;
        return hasReference(read) && (!isLockingRead || statement.hasEarlierWrite(read));
    }

    /** Records a read that no commit is certified against. A replay holds its parent locks already. */
    void recordUncertifiedRead(byte[] key, LockWaitPolicy policy, IsolationLevel level) {
        if (level == IsolationLevel.READ_COMMITTED) {
            // At REPEATABLE READ the snapshot cannot move past a child that the read has missed.
            cascadeGuard.recordUncertifiedRead();
        }
        if (policy == LockWaitPolicy.WAIT && !referencedKeys.isEmpty() && !settings.ignoresOpenInserts()) {
            deferredParents.recordRead(key);
        }
    }

    private boolean hasReference(Access read) {
        byte[] key = referencedKeys.ceiling(read.key());
        return key != null && Arrays.compareUnsigned(key, read.getExclusiveEnd()) < 0;
    }

    private boolean holdsLock(Lock lock) {
        return manager.listNewLocks(settings.getLockOwner(), List.of(lock)).isEmpty();
    }

    /** The snapshot of a single statement is current anyway. After its restarts, so is that of any other. */
    void claimCurrentRead(Access access) {
        if (!settings.getStatementKind().isSingleStatement()
                && (restartAllowed || streamsEarlierSnapshot)
                && staleExecutionCount < MAX_STALE_EXECUTION_COUNT) {
            claims.addCurrentRead(access);
        }
    }

    /** Like {@link #claimCurrentRead} for all certified plain reads. After its restarts the statement locks them. */
    void claimCurrentPlainReads() {
        claims.hasCurrentPlainReads |= excludesReaders() && restartAllowed;
    }

    /** Claims the reference lock of the parent {@code key}. A replay ignores a lock that followed its check. */
    void claimParent(byte[] key, boolean exists) {
        if (exists && excludesReaders()) {
            referencedKeys.add(key);
        }
        List<Lock> parents = exists ? claims.parentKeys : claims.absentParentKeys;
        if (!settings.ignoresOpenInserts()
                && settings.getStatementKind() != StatementKind.BACKGROUND
                && parents.size() < LockSets.MAX_LOCK_COUNT) {
            parents.add(Lock.ofKey(key, exists ? RowLockMode.REFERENCE : RowLockMode.SHARED));
        }
    }

    /** Claims a locking read's absent {@code key}, or its range up to {@code end}, which gets no lock. */
    void claimGapRead(byte[] key, byte @Nullable [] end, LockWaitPolicy policy) {
        // A replay must not wait for an insert that followed the original read.
        if (policy != LockWaitPolicy.SKIP_LOCKED && !settings.ignoresOpenInserts()) {
            var read = new Access(AccessKind.READ, key, end, ColumnMask.EXISTENCE);
            claims.addGapRead(read, policy == LockWaitPolicy.NOWAIT);
            // The inserter may commit between the snapshot and the search for its lock.
            claimCurrentRead(read);
        }
    }

    /** Claims the insert lock of {@code key}. No client can observe the uncommitted insert of a single statement. */
    void claimInsert(byte[] key, boolean isUnique) {
        List<Lock> inserts = isUnique ? claims.insertedKeys : claims.insertedEntries;
        int maxCount = isUnique && !settings.getStatementKind().isAppend()
                ? LockCapacity.MAX_OPTIONAL_LOCK_COUNT
                : LockSets.MAX_LOCK_COUNT;
        if (excludesReaders() && inserts.size() < maxCount) {
            inserts.add(Lock.ofInsert(key));
        }
    }

    /**
     * Precedes a scan that no validation covers. Once per statement, it moves the snapshot if earlier reads permit that.
     * Otherwise the scan alone sees the latest commits, so that only a changed row of its result causes a replay.
     */
    void preferLatestSnapshot() {
        if (!hasTriedAdvance && hasEarlierSnapshot && restartAllowed && !settings.ignoresOpenInserts()) {
            hasTriedAdvance = true;
            if (!snapshot.isLatest()) {
                restartIfSnapshotCanAdvance();
                isAdvanceRefused = true;
            }
        }
        if (isAdvanceRefused) {
            examineLatestSnapshot();
        }
    }

    /** Makes the SKIP LOCKED scans of this execution see the latest commits, and returns the seqno of their snapshot. */
    @CanIgnoreReturnValue
    long examineLatestSnapshot() {
        long seqno = snapshot.examineLatest().getSeqno();
        if (hasOutdatedDefinition()) {
            throw restartStaleStatement();
        }
        return seqno;
    }

    private void restartIfSnapshotCanAdvance() {
        if (snapshot.canAdvance(statement.getEarlierAccesses())) {
            hasEarlierSnapshot = false;
            throw statement.restartOnLatestSnapshot();
        }
    }

    /** Records a SKIP LOCKED read. The rows that it omits are not certified. */
    void recordSkippingRead() {
        claims.skipsLockedRows = true;
        cascadeGuard.recordUncertifiedRead();
    }

    RowReservation beginReservation(long rowCount, AccessKind kind) {
        preferLatestSnapshot();
        recordSkippingRead();
        if (scanTurns == null) {
            scanTurns = new ScanTurns(services, settings, snapshot, this, statement);
        }
        return new LockReservation(this, scanTurns, restartAllowed ? rowCount : 0, kind);
    }

    /** Records the {@code locks} that a shared scan has got for this statement, after its barrier. */
    void recordSkippingLocks(List<Lock> locks) {
        hasBarrier = true;
        skippingLocks.addAll(locks);
    }

    /**
     * Returns whether SKIP LOCKED can lock {@code lock}. A row that was committed while the statement ran was locked during
     * it, so skipping it needs no new snapshot.
     */
    Availability getAvailability(Lock lock) {
        if ((deniedLocks != null && deniedLocks.contains(lock))
                || services.appliedState().getWindow().hasConflict(lock.toAccess(), getStatementSeqno())) {
            return Availability.UNAVAILABLE;
        }
        Availability availability = manager.getAvailability(settings.getLockOwner(), lock);
        return availability == Availability.UNKNOWN && settings.skipsUnheldRows()
                ? Availability.UNAVAILABLE
                : availability;
    }

    /** Takes the first {@code maxCount} of {@code keys} that are available. */
    CompletableFuture<@Nullable Void> requestAvailableKeys(List<Lock> keys, int maxCount) {
        return requestAvailableLocks(keys, maxCount, getStatementSeqno());
    }

    /** Releases {@code lock} without a wait, if only an earlier execution of this statement has needed it. */
    boolean tryReleaseSkippingLock(Lock lock) {
        if (statement.needsLock(lock) || !skippingLocks.remove(lock)) {
            return false;
        }
        manager.releaseUnusedLocks(settings.getLockOwner(), List.of(lock));
        return true;
    }

    /** See {@link UpdateLocks}. A transaction that has passed a queue, or asked before, takes none. */
    void acquireUpdateLock(byte[] key, Access read, boolean isPreemptible) {
        if (!restartAllowed) {
            return;
        }
        LockOwner owner = settings.getLockOwner();
        if (!owner.hasSentCommand()) {
            updateLock = Lock.ofKey(key, RowLockMode.EXCLUSIVE)
                    .withFlag(isPreemptible ? LockFlag.PREEMPTIBLE : LockFlag.NONE);
            List<Lock> locks = List.of(updateLock);
            long timeoutNanos = Math.min(MAX_UPDATE_LOCK_WAIT_NANOS, settings.getLockWaitTimeoutNanos());
            CompletableFuture<@Nullable Void> wait =
                    manager.acquireLocks(owner, locks, List.of(), LockPurpose.UPDATE_LOCK, timeoutNanos);
            if (wait != null) {
                throw new RestartStatementException(snapshot.recordBarrier(wait));
            }
        }
        if (staleExecutionCount < MAX_STALE_EXECUTION_COUNT
                && services.appliedState()
                        .getWindow()
                        .hasConflict(read, snapshot.getCurrent().getSeqno())) {
            throw restartStaleStatement();
        }
    }

    /**
     * Precedes output. From now on a wait blocks the thread, and a changed row fails the transaction. A locking read has
     * yet to filter the rest of its rows, so it first moves to a current snapshot if the earlier statements permit that.
     */
    void disableRestart() {
        boolean needsCurrentSnapshot = restartAllowed && hasEarlierSnapshot && !claims.currentReads.isEmpty();
        BlockingTransactions.awaitCompletion(confirmClaims(true));
        if (needsCurrentSnapshot && !snapshot.isLatest()) {
            restartIfSnapshotCanAdvance();
            streamsEarlierSnapshot = true;
        }
        restartAllowed = false;
        provisionalLocks = List.of();
    }

    /** See {@link io.blipdb.replication.StatementControl#acquireLocksAndValidate}. */
    CompletableFuture<@Nullable Void> acquireLocksAndValidate() {
        return statement.reserveDiskSpaceAfter(confirmClaims(false), restartAllowed);
    }

    private CompletableFuture<@Nullable Void> confirmClaims(boolean isExecuting) {
        TransactionException lockLoss = settings.findLockLoss();
        if (lockLoss != null) {
            throw lockLoss;
        }
        if (!isExecuting) {
            reservations.releaseUnusedLocks();
        }
        if (claims.isEmpty() && !deferredParents.areRequired() && !snapshot.isUnverified() && !locksPlainReads()) {
            reservations.checkWrites(statement.listOwnWrites());
            return ReplicatedTransaction.COMPLETED;
        }
        isConfirming = true;
        holdsOnlyUnconfirmedLocks |= !settings.getLockOwner().hasSentCommand();
        var confirmation = new Confirmation(isExecuting);
        return hasOutdatedDefinition()
                ? confirmation.restartOnLatestDefinitions()
                : confirmation.awaitParents(confirmation::lockReads);
    }

    /** Returns whether the claims may be in keyspaces that later statements no longer lock or write. */
    private boolean hasOutdatedDefinition() {
        for (Access read : claims.definitionReads) {
            if (services.appliedState()
                    .getWindow()
                    .hasConflict(read, snapshot.getCurrent().getSeqno())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the current statement's locking reads, and its writes with them, exclude across nodes. */
    boolean excludesReaders() {
        return !settings.getStatementKind().isSingleStatement();
    }

    /** Like {@link #excludesReaders}, for a statement without a locking read. A guarded delta never excludes. */
    private boolean excludesInserters(List<Lock> writeLocks) {
        if (writeLocks.isEmpty() || writeLocks.getFirst().mode() == RowLockMode.INCREMENT) {
            return false;
        }
        return settings.getStatementKind() == StatementKind.WRITE
                || (settings.getStatementKind().isAppend() && !claims.indexEntries.isEmpty());
    }

    /** Returns whether the current statement locks the row {@code key} as MySQL does, instead of adding a delta. */
    boolean locksCounter(byte[] key) {
        return settings.getStatementKind() == StatementKind.WRITE
                && (!isHotCounter(key) || holdsKeyLock(RowLockMode.EXCLUSIVE, key));
    }

    /** A reservation shows that the counter is hot on another node. The holders of increment locks would wait for each other. */
    boolean isHotCounter(byte[] key) {
        return services.contention().isHotCounter(key) || manager.hasReservations(key) || sharesCounter(key);
    }

    /** Returns whether the transaction holds only the increment lock of {@code key}. An upgrade would pass other holders. */
    boolean sharesCounter(byte[] key) {
        return holdsKeyLock(RowLockMode.INCREMENT, key) && !holdsKeyLock(RowLockMode.EXCLUSIVE, key);
    }

    private boolean holdsKeyLock(RowLockMode mode, byte[] key) {
        LockOwner owner = settings.getLockOwner();
        return owner.hasSentCommand() && manager.getAvailability(owner, Lock.ofKey(key, mode)) == Availability.HELD;
    }

    /**
     * Returns how an insert locks a key that exists. That is a shared lock, as in InnoDB, except for a transaction's first
     * lock: two transactions that went on to update the row would deadlock.
     */
    AccessKind getDuplicateLockKind() {
        return holdsEarlierLocks ? AccessKind.SHARED : AccessKind.WRITE;
    }

    /** Returns whether the statement was restarted after a request through the log, which served as its read barrier. */
    boolean followsLogRound() {
        return followsLogRound;
    }

    boolean isContendedQuery() {
        return settings.getStatementKind() == StatementKind.CONTENDED_QUERY;
    }

    private boolean locksPlainReads() {
        return switch (settings.getStatementKind()) {
            case QUERY, CONTENDED_QUERY -> false;
            case WRITE, APPEND, COUNTED_APPEND, LOCKING_WRITE ->
                claims.rowCount > LARGE_ROW_COUNT || staleExecutionCount >= MAX_STALE_EXECUTION_COUNT;
            case AUTOCOMMIT ->
                (claims.rowCount > LARGE_ROW_COUNT || staleExecutionCount >= MAX_STALE_EXECUTION_COUNT)
                        && statement.hasWrites();
            case BACKGROUND -> staleExecutionCount >= MAX_STALE_EXECUTION_COUNT;
        };
    }

    private boolean tryLockKey(Lock lock) {
        recordSkippingRead();
        Availability availability = getAvailability(lock);
        while (availability == Availability.UNKNOWN) {
            awaitOrRestart(requestAvailableLocks(LockSets.takeRequest(List.of(lock)), 1, getStatementSeqno()));
            availability = getAvailability(lock);
        }
        return availability == Availability.HELD;
    }

    /** Returns whether the lock is held. A range that overlaps only other ranges is left to certification. */
    private boolean claimImmediately(Lock lock) {
        if (manager.getAvailability(settings.getLockOwner(), lock) == Availability.HELD) {
            return true;
        }
        if (deniedLocks == null || !deniedLocks.contains(lock)) {
            claims.immediateLocks.add(lock);
        } else if (lock.end() == null) {
            throw refuseLockedRow();
        } else {
            claimBetweenAbsentKeys(lock);
        }
        return false;
    }

    private boolean isAbsentKeyLock(Lock lock) {
        return lock.flag() != LockFlag.INSERTED && snapshot.readValue(lock.key()) == null;
    }

    /** Fails if a denied {@code range} has a locked row, and otherwise claims it without its locked absent keys. */
    private void claimBetweenAbsentKeys(Lock range) {
        Set<byte[]> absentKeys = new TreeSet<>(Arrays::compareUnsigned);
        for (Lock lock : manager.listKeyLocks(settings.getLockOwner(), range)) {
            if (!isAbsentKeyLock(lock)) {
                throw refuseLockedRow();
            }
            absentKeys.add(lock.key());
        }
        byte[] start = range.key();
        for (byte[] key : absentKeys) {
            claimSubrange(range, start, key);
            start = Keys.getSuccessor(key);
        }
        if (!absentKeys.isEmpty()) {
            claimSubrange(range, start, range.getExclusiveEnd());
            claimCurrentRead(new Access(AccessKind.READ, range.key(), range.end(), ColumnMask.ALL));
        }
    }

    private void claimSubrange(Lock range, byte[] start, byte[] end) {
        if (Arrays.compareUnsigned(start, end) < 0) {
            claimLock(Lock.ofRange(start, end, range.mode()), LockWaitPolicy.NOWAIT);
        }
    }

    private TransactionException refuseLockedRow() {
        isConfirming = true;
        return new TransactionException(Reason.LOCK_NOT_AVAILABLE, "The row is locked");
    }

    private CompletableFuture<@Nullable Void> requestAvailableLocks(List<Lock> locks, int maxCount, long sinceSeqno) {
        if (restartAllowed && hasOutdatedDefinition()) {
            throw restartStaleStatement();
        }
        LockOwner owner = settings.getLockOwner();
        CompletableFuture<@Nullable Void> answer = manager.requestAvailableLocks(owner, locks, maxCount, sinceSeqno);
        return snapshot.continueAfter(snapshot.recordBarrier(answer), () -> {
            hasBarrier = true;
            if (sinceSeqno != Long.MAX_VALUE && !settings.ignoresOpenInserts()) {
                locks.stream()
                        .filter(lock -> lock.end() == null && holdsLock(lock))
                        .forEach(skippingLocks::add);
            }
            Lock tableWait = owner.findTableWait();
            if (tableWait != null) {
                // NOWAIT of a locked row fails without that wait.
                boolean deniesRow = sinceSeqno == Long.MAX_VALUE
                        && addDeniedLocks(locks.stream()
                                .filter(lock -> manager.getAvailability(owner, lock) == Availability.UNAVAILABLE)
                                .toList());
                return deniesRow ? ReplicatedTransaction.COMPLETED : awaitTableLock(tableWait);
            }
            List<Lock> denied = manager.listDenied(owner, locks, maxCount);
            // A commit after an unverified snapshot may precede the statement, and is then no reason to skip a row.
            if (!snapshot.isUnverified() || sinceSeqno == Long.MAX_VALUE) {
                addDeniedLocks(denied);
            }
            return ReplicatedTransaction.COMPLETED;
        });
    }

    /** Returns whether one of {@code locks} had not been denied before. */
    @CanIgnoreReturnValue
    private boolean addDeniedLocks(List<Lock> locks) {
        deniedLocks = deniedLocks == null ? new HashSet<>() : deniedLocks;
        return deniedLocks.addAll(locks);
    }

    /** As in MySQL, SKIP LOCKED and NOWAIT wait for a table lock. The rows that were locked before that wait may be free. */
    private CompletableFuture<@Nullable Void> awaitTableLock(Lock tableWait) {
        CompletableFuture<@Nullable Void> wait = manager.acquireLocks(
                settings.getLockOwner(),
                List.of(tableWait),
                List.of(),
                LockPurpose.PROGRESS,
                settings.getLockWaitTimeoutNanos());
        return snapshot.continueAfter(wait == null ? ReplicatedTransaction.COMPLETED : wait, () -> {
            deniedLocks = null;
            statementStartSeqno = services.appliedState().getAppliedSeqno();
            return ReplicatedTransaction.COMPLETED;
        });
    }

    /** See {@link io.blipdb.replication.StatementControl#releaseUnconfirmedLocks}. */
    void releaseUnconfirmedLocks(Collection<Integer> keyspaceIds) {
        Predicate<Access> needsLock = access -> access.kind() != AccessKind.READ
                && access.kind() != AccessKind.SNAPSHOT_READ
                && keyspaceIds.contains(Keys.getKeyspaceId(access.key()));
        if (settings.hasLockOwner() && statement.getEarlierAccesses().stream().noneMatch(needsLock)) {
            manager.releaseKeyspaceLocks(settings.getLockOwner(), keyspaceIds);
        }
    }

    /** See {@link io.blipdb.replication.StatementControl#releaseDefinitionLocks}. */
    void releaseDefinitionLocks() {
        if (!definitionLocks.isEmpty()) {
            var _ = manager.releaseProvisionalLocks(settings.getLockOwner(), definitionLocks);
            definitionLocks = List.of();
        }
    }

    private void awaitOrRestart(CompletableFuture<@Nullable Void> wait) {
        if (restartAllowed) {
            throw new RestartStatementException(wait);
        }
        BlockingTransactions.awaitCompletion(wait);
    }

    private RestartStatementException restartStaleStatement() {
        if (!restartAllowed) {
            throw new TransactionException(
                    Reason.CONFLICT, "A row was changed after a statement that cannot be executed again had read it");
        }
        staleExecutionCount++;
        services.counters().increment(Counter.SNAPSHOT_ADVANCES);
        return statement.restartOnLatestSnapshot();
    }

    private long getStatementSeqno() {
        return Math.max(statementStartSeqno, snapshot.getCurrent().getSeqno());
    }

    /** The steps that confirm the claims so far. Each step continues with the next, at once or after a wait. */
    private final class Confirmation {
        private final LockOwner owner = settings.getLockOwner();
        private final boolean isOnlyStatement = settings.getStatementKind().isSingleStatement();
        private final boolean isExecuting;
        private List<Lock> reads = concat(claims.readKeys, claims.ranges);
        private final List<Lock> writtenKeys = LockSets.toLocks(claims.writtenKeys);
        private List<Access> lockedPlainReads = List.of();
        private List<Lock> deferredLocks = List.of();
        private List<Lock> weakLocks = List.of();
        private boolean hasLockedReads;
        private boolean promisesReads;

        Confirmation(boolean isExecuting) {
            this.isExecuting = isExecuting;
        }

        /**
         * Waits for the exclusive locks on the statement's parents, and then restarts it on the same snapshot. One wait covers
         * all earlier locks, and further ones could starve it. Without such locks it continues with {@link #awaitInserts}.
         */
        CompletableFuture<@Nullable Void> awaitParents(TransactionSnapshot.Step nextStep) {
            List<Lock> locks = hasAwaitedParents || !restartAllowed ? List.of() : listParentWaits();
            if (locks.isEmpty()) {
                return awaitInserts(nextStep);
            }
            hasAwaitedParents = true;
            if (isOnlyStatement && manager.hasRoomForOptionalLocks(owner, claims.parentKeys)) {
                // Without reference locks, later parent locks could reject each of its commits.
                locks = concat(locks, LockSets.addReferences(List.of(), claims.parentKeys));
            }
            return replaceLocks(LockSets.takeRequest(locks), List.of(), LockPurpose.PROGRESS, () -> {
                throw new RestartStatementException(ReplicatedTransaction.COMPLETED);
            });
        }

        private List<Lock> listParentWaits() {
            if (claims.parentKeys.isEmpty() && claims.absentParentKeys.isEmpty()) {
                return List.of();
            }
            return Stream.concat(
                            claims.parentKeys.stream().filter(parent -> hasExclusiveHolder(parent.key())),
                            manager.listInsertLocks(owner, claims.absentParentKeys).stream())
                    .map(Lock::toWaitOnly)
                    .toList();
        }

        /** Only an exclusive lock conflicts with both a shared lock and an increment. */
        private boolean hasExclusiveHolder(byte[] key) {
            return manager.hasConflictingHolder(owner, Lock.ofKey(key, RowLockMode.SHARED))
                    && manager.hasConflictingHolder(owner, Lock.ofKey(key, RowLockMode.INCREMENT));
        }

        /** Without room for the reference locks, the commit is rejected while another transaction has a parent lock. */
        private List<Lock> addReferences(List<Lock> locks) {
            if (locks.isEmpty() || claims.parentKeys.isEmpty()) {
                return locks;
            }
            List<Lock> request = LockSets.addReferences(locks, claims.parentKeys);
            return manager.hasRoomForOptionalLocks(owner, request) ? request : locks;
        }

        /** A transaction that kept its update lock while it awaits the parent lock would block the writers that it waits for. */
        private void markUpdateLockProvisional(List<Lock> locks) {
            Lock held = updateLock;
            if (held != null
                    && !holdsEarlierLocks
                    && restartAllowed
                    && locks.stream().anyMatch(lock -> lock.mode() == RowLockMode.PARENT && lock.conflictsWith(held))) {
                provisionalLocks = concat(provisionalLocks, List.of(held));
                updateLock = null;
            }
        }

        /**
         * Waits for the transactions that have inserted into the gap reads, and then restarts the statement. Before the
         * statement's barrier this node's lock table may be outdated, so the reads stay claimed for a second call.
         */
        CompletableFuture<@Nullable Void> awaitInserts(TransactionSnapshot.Step nextStep) {
            if (claims.gapReads.isEmpty() && claims.immediateGapReads.isEmpty()) {
                return nextStep.runStep();
            }
            List<Lock> inserts = restartAllowed && insertWaitCount < MAX_INSERT_WAIT_COUNT
                    ? manager.listInsertLocks(owner, claims.gapReads)
                    : List.of();
            if (!snapshot.needsBarrier()) {
                if (!manager.listInsertLocks(owner, claims.immediateGapReads).isEmpty()) {
                    throw refuseLockedRow();
                }
                claims.clearGapReads();
            }
            if (inserts.isEmpty()) {
                return nextStep.runStep();
            }
            insertWaitCount++;
            List<Lock> locks = inserts.stream().map(Lock::toWaitOnly).toList();
            return replaceLocks(LockSets.takeRequest(locks), List.of(), LockPurpose.PROGRESS, () -> {
                throw statement.restartOnLatestSnapshot();
            });
        }

        CompletableFuture<@Nullable Void> lockReads() {
            if (!claims.immediateLocks.isEmpty()) {
                return lockImmediately();
            }
            lockedPlainReads =
                    locksPlainReads() ? LockSets.omitCounterReads(listPlainReads(), claims.writtenKeys) : List.of();
            List<Lock> requestedReads = concat(reads, LockSets.toLocks(lockedPlainReads));
            List<Lock> writeLocks =
                    excludesReaders() || claims.locksTables ? listLockedWrites(requestedReads) : List.of();
            boolean excludes =
                    (claims.hasReads() ? excludesReaders() || claims.locksTables : excludesInserters(writeLocks))
                            && !exceedsLockTable(writeLocks);
            if (!excludes && excludesReaders()) {
                reads.stream().filter(lock -> lock.mode() == RowLockMode.PARENT).forEach(cascadeGuard::recordParent);
            }
            if (!locksPlainReads() && !excludes) {
                return lockRemainingClaims();
            }
            hasLockedReads = true;
            promisesReads = excludes && claims.hasReads();
            // Its writes travel with the request, so that no later lock of another node can fail this holder.
            boolean locksWrites = excludes && !writeLocks.isEmpty();
            List<Lock> keys = locksWrites ? concat(claims.readKeys, writtenKeys) : claims.readKeys;
            List<Lock> neededLocks = locksWrites ? concat(requestedReads, writeLocks) : requestedReads;
            LockPurpose purpose = excludes ? LockPurpose.EXCLUSION : LockPurpose.PROGRESS;
            // A range in place of held keys would wait for the rows between them, which SKIP LOCKED has skipped.
            List<Lock> missing = manager.omitHeld(owner, neededLocks, purpose);
            List<Lock> locks = LockSets.coverLocks(missing);
            if (requestedReads.size() > LARGE_ROW_COUNT && missing.size() == neededLocks.size()) {
                reads = locks;
                lockedPlainReads = List.of();
            }
            List<Lock> request = addReferences(locks);
            if (excludes && tryOmitWait(request)) {
                promisesReads &= manager.listNewLocks(owner, reads).isEmpty();
                return reserveDelta();
            }
            if (excludes && missing.size() == neededLocks.size()) {
                markUpdateLockProvisional(locks);
                return replaceLocks(request, keys, purpose, () -> lockFurtherInserts(listUnlockedInserts()));
            }
            TransactionSnapshot.Step acquisition =
                    () -> acquireLocks(request, keys, purpose, this::lockRemainingClaims);
            return continueAfter(holdsObsoleteLocks(neededLocks) ? manager.releaseLocks(owner) : null, acquisition);
        }

        /** Returns whether the write claims nothing that it does not hold, so that {@code request} has only weak locks. */
        private boolean tryOmitWait(List<Lock> request) {
            StatementKind kind = settings.getStatementKind();
            if ((kind != StatementKind.WRITE && !kind.isAppend())
                    || !provisionalLocks.isEmpty()
                    || claims.locksTables
                    || isExecuting
                    || locksPlainReads()
                    || Math.max(claims.writtenKeys.size(), claims.insertedKeys.size()) + claims.indexEntries.size()
                            > LockCapacity.MAX_GUARANTEED_INSERT_COUNT
                    || (needsBarrier() && !settings.ignoresOpenInserts())) {
                return false;
            }
            List<Lock> claimedLocks = kind.isAppend() ? reads : concat(reads, concat(writtenKeys, claims.insertedKeys));
            if (!manager.tryOmitWait(owner, claimedLocks, request, settings.ignoresOpenInserts())) {
                return false;
            }
            weakLocks = request;
            return true;
        }

        /**
         * Returns whether a query needs none of the rows that its discarded executions have locked. It would hold them
         * while it waits for others, in any key order, so two readers of a queue's first row could deadlock. This
         * serves the requests that cannot use {@link #replaceLocks}.
         *
         * @param neededLocks all that the query needs, including those whose locks it already holds
         */
        private boolean holdsObsoleteLocks(List<Lock> neededLocks) {
            return holdsOnlyUnconfirmedLocks
                    && promisesReads
                    && restartAllowed
                    && !isExecuting
                    && claims.ranges.isEmpty()
                    && !statement.hasWrites()
                    && manager.holdsOnlyOtherLocks(owner, neededLocks);
        }

        /** Returns whether the statement is a write that has to lock implicitly. A locking read never does. */
        private boolean exceedsLockTable(List<Lock> writeLocks) {
            return switch (settings.getStatementKind()) {
                case WRITE -> !manager.hasRoomForWrites(owner, concat(reads, writeLocks));
                case APPEND, COUNTED_APPEND ->
                    !claims.hasReads() && !manager.hasRoomForOptionalLocks(owner, writeLocks);
                default -> false;
            };
        }

        /**
         * With its index entries, a write excludes a locking read by those indexes, and the DELETE of its parent. A large
         * write locks as many of its inserts as fit in a request beside {@code requestedReads}, if the table has room.
         */
        private List<Lock> listLockedWrites(List<Lock> requestedReads) {
            List<Lock> inserts = concat(claims.insertedKeys, claims.insertedEntries);
            int keyCount = Math.max(claims.writtenKeys.size(), claims.insertedKeys.size());
            if (keyCount + claims.indexEntries.size() <= LockCapacity.MAX_GUARANTEED_INSERT_COUNT) {
                return LockSets.addInserts(concat(writtenKeys, claims.indexEntries), inserts);
            }
            List<Lock> keyLocks = keyCount <= LockCapacity.MAX_GUARANTEED_INSERT_COUNT
                    ? LockSets.addInserts(writtenKeys, claims.insertedKeys)
                    : List.of();
            List<Lock> locks = LockSets.addInserts(keyLocks, inserts);
            List<Lock> request = concat(requestedReads, locks);
            int fittingCount = LockSets.countFittingLocks(request);
            return fittingCount > requestedReads.size() + keyLocks.size()
                            && manager.hasRoomForOptionalLocks(owner, request.subList(0, fittingCount))
                    ? request.subList(requestedReads.size(), fittingCount)
                    : keyLocks;
        }

        private List<Lock> listUnlockedInserts() {
            return claims.insertedKeys.size() > LockCapacity.MAX_GUARANTEED_INSERT_COUNT
                    ? manager.listNewLocks(owner, claims.insertedKeys)
                    : List.of();
        }

        /** Locks the unique keys {@code inserts} with further requests, for as long as the table has room. */
        private CompletableFuture<@Nullable Void> lockFurtherInserts(List<Lock> inserts) {
            List<Lock> locks = inserts.subList(0, LockSets.countFittingLocks(inserts));
            if (locks.isEmpty() || !manager.hasRoomForOptionalLocks(owner, locks)) {
                return lockRemainingClaims();
            }
            return acquireLocks(
                    LockSets.coverLocks(locks),
                    locks,
                    LockPurpose.EXCLUSION,
                    () -> lockFurtherInserts(inserts.subList(locks.size(), inserts.size())));
        }

        private CompletableFuture<@Nullable Void> lockImmediately() {
            List<Lock> locks = LockSets.takeRequest(claims.immediateLocks);
            awaitOrRestart(requestAvailableLocks(locks, locks.size(), Long.MAX_VALUE));
            List<Lock> requested = List.copyOf(claims.immediateLocks);
            claims.immediateLocks.clear();
            requested.forEach(lock -> claimLock(lock, LockWaitPolicy.NOWAIT));
            return new Confirmation(isExecuting).lockReads();
        }

        /** One explicit lock in the table makes a change of its keys, or of its AUTO_INCREMENT counter, wait for an inserter. */
        private CompletableFuture<@Nullable Void> lockRemainingClaims() {
            if (claims.insertedKeys.isEmpty()
                    || settings.getStatementKind() == StatementKind.APPEND
                    || manager.holdsLockInKeyspace(
                            owner, claims.insertedKeys.getFirst().keyspaceId())) {
                return reserveDelta();
            }
            List<Lock> locks = LockSets.coverLocks(claims.insertedKeys.subList(0, 1));
            return settings.getStatementKind().isAppend() && tryOmitWait(locks)
                    ? reserveDelta()
                    : acquireLocks(locks, locks, LockPurpose.PROGRESS, this::reserveDelta);
        }

        private CompletableFuture<@Nullable Void> reserveDelta() {
            CounterReservations.Claim reservation = claims.reservation;
            return reservation == null
                    ? lockImplicitly()
                    : reservations.reserveDelta(
                            reservation, TransactionLocks.this::restartStaleStatement, this::lockImplicitly);
        }

        private CompletableFuture<@Nullable Void> lockImplicitly() {
            List<Lock> keys = hasLockedReads ? writtenKeys : concat(claims.readKeys, writtenKeys);
            List<Lock> ranges = hasLockedReads ? List.of() : claims.ranges;
            if ((hasLockedReads && !weakLocks.isEmpty())
                    || (keys.isEmpty() && ranges.isEmpty() && claims.indexEntries.isEmpty())) {
                return lockDeferredParents();
            }
            boolean keepsLocks = !isOnlyStatement || isExecuting || statement.hasWrites();
            if (!keepsLocks && hasAwaitedHolders) {
                return completeConfirmation();
            }
            boolean isContended = keepsLocks && (isContended(keys) || isContended(ranges));
            boolean isFree = manager.tryLockImplicitly(
                    owner, keys, concat(ranges, claims.indexEntries), keepsLocks && !isContended);
            if (isFree && !isContended) {
                return keepsLocks ? lockDeferredParents() : completeConfirmation();
            }
            List<Lock> locks =
                    LockSets.coverLocks(concat(concat(keys, ranges), manager.listBlocked(owner, claims.indexEntries)));
            if (isFree || !isOnlyStatement || hasAwaitedHolders || hasLockedReads || isExecuting || !restartAllowed) {
                return acquireLocks(addReferences(locks), keys, LockPurpose.PROGRESS, this::lockDeferredParents);
            }
            // Most such statements find nothing to do after the wait, as for a sold seat, and need not take turns.
            hasAwaitedHolders = true;
            boolean isLogRound = !locks.isEmpty() && !owner.hasSentCommand();
            return acquireLocks(locks, keys, LockPurpose.INSTANT, () -> {
                followsLogRound = isLogRound;
                throw statement.restartOnLatestSnapshot();
            });
        }

        /** They follow the exclusive locks, whose holder passes the writers of children that wait for it. */
        private CompletableFuture<@Nullable Void> lockDeferredParents() {
            deferredLocks = deferredParents.listRequiredLocks(TransactionLocks.this::holdsLock);
            return acquireLocks(deferredLocks, List.of(), LockPurpose.EXCLUSION, this::awaitBarrier);
        }

        /**
         * "No row" and "no parent" may end a transaction without a certification, and a write reads its sources at their
         * latest versions. A parent that exists is left to its weak lock.
         */
        private boolean needsBarrier() {
            if (snapshot.needsBarrier() || hasBarrier) {
                return snapshot.needsBarrier();
            }
            return !claims.absentParentKeys.isEmpty()
                    || (claims.hasCurrentPlainReads && !listPlainReads().isEmpty())
                    || !statement.hasOwnWrites()
                    || claims.currentReads.stream().anyMatch(read -> read.kind() != AccessKind.REFERENCE);
        }

        private CompletableFuture<@Nullable Void> awaitBarrier() {
            if (!needsBarrier()) {
                return awaitParents(this::validateClaims);
            }
            hasBarrier = true;
            return continueAfter(snapshot.requestBarrier(), () -> awaitParents(this::validateClaims));
        }

        @SuppressWarnings("ReferenceEquality")
        private CompletableFuture<@Nullable Void> validateClaims() {
            if (hasOutdatedDefinition()) {
                return restartOnLatestDefinitions();
            }
            if (snapshot.isUnverified() && (claims.skipsLockedRows || isExecuting)) {
                throw statement.restartOnLatestSnapshot();
            }
            if (!snapshot.isUnverified() && canAdvancePastChild()) {
                throw restartStaleStatement();
            }
            certifyExaminedRows();
            List<Access> accesses = snapshot.isUnverified()
                    ? statement.getAccesses()
                    : concat(
                            concat(listLockedReads(), claims.writtenKeys),
                            concat(claims.currentReads, claims.definitionReads));
            boolean addsPlainReads = claims.hasCurrentPlainReads && restartAllowed && !snapshot.isUnverified();
            CompletableFuture<Boolean> check =
                    snapshot.checkCurrent(addsPlainReads ? concat(accesses, listPlainReads()) : accesses);
            if (check == TransactionSnapshot.CURRENT) {
                return completeConfirmation();
            }
            return check.thenCompose(isCurrent -> {
                if (!isCurrent) {
                    throw restartStaleStatement();
                }
                return completeConfirmation();
            });
        }

        /** The global lock reads nothing. */
        private List<Access> listLockedReads() {
            List<Access> accesses = new ArrayList<>(lockedPlainReads);
            for (Lock lock : reads) {
                if (lock.resource() != Lock.Resource.GLOBAL) {
                    accesses.add(lock.toAccess());
                }
            }
            return accesses;
        }

        /** See {@link ExaminedRows}. It precedes the validation, which finds a writer that has committed meanwhile. */
        private void certifyExaminedRows() {
            List<Access> examined = claims.examinedReads;
            if (examined.isEmpty()) {
                return;
            }
            ExaminedRows.listLockedReads(examined, manager.listWriteLocks(owner, LockSets.toLocks(examined)))
                    .forEach(statement::certifyRead);
            if (statement.hasWrites()) {
                // A writer that no validation finds may in turn have missed the writes of this transaction.
                ConflictWindow window = services.appliedState().getWindow();
                long seqno = snapshot.getCurrent().getSeqno();
                examined.stream()
                        .filter(read -> window.hasConflict(read, seqno))
                        .forEach(statement::certifyRead);
            }
        }

        /** Returns whether the snapshot lacks a child of a locked parent, and can move so that later reads include it. */
        private boolean canAdvancePastChild() {
            List<Lock> locks =
                    settings.excludesReferences() && promisesReads ? concat(reads, deferredLocks) : deferredLocks;
            if (locks.isEmpty() || !restartAllowed) {
                return false;
            }
            ConflictWindow window = services.appliedState().getWindow();
            long seqno = snapshot.getCurrent().getSeqno();
            Predicate<Lock> hasNewChild = lock -> lock.mode() == RowLockMode.PARENT
                    && CascadeGuard.mayHaveConflict(CascadeGuard.createParentDeletion(lock), window, seqno);
            return staleExecutionCount < MAX_STALE_EXECUTION_COUNT
                    && locks.stream().anyMatch(hasNewChild)
                    && ((!hasEarlierSnapshot && !deferredLocks.isEmpty())
                            || snapshot.canAdvance(statement.getEarlierAccesses()));
        }

        /**
         * The restart may become a replay, which would keep the provisional locks in the former keyspaces. A statement that
         * further changes could starve locks its definitions instead.
         */
        CompletableFuture<@Nullable Void> restartOnLatestDefinitions() {
            List<Lock> releasedLocks = provisionalLocks;
            provisionalLocks = List.of();
            TransactionSnapshot.Step restart = () -> {
                throw restartStaleStatement();
            };
            outdatedDefinitionCount++;
            if (restartAllowed
                    && (claims.rowCount > LARGE_ROW_COUNT || outdatedDefinitionCount >= MAX_STALE_EXECUTION_COUNT)) {
                definitionLocks = LockSets.coverLocks(LockSets.toLocks(claims.definitionReads));
                return acquireLocks(definitionLocks, List.of(), releasedLocks, LockPurpose.PROGRESS, restart);
            }
            return continueAfter(
                    releasedLocks.isEmpty() ? null : manager.releaseProvisionalLocks(owner, releasedLocks), restart);
        }

        private CompletableFuture<@Nullable Void> completeConfirmation() {
            reservations.checkWrites(statement.listOwnWrites());
            if (!isExecuting && !skippingLocks.isEmpty()) {
                skippingLocks.removeIf(statement::needsLock);
                manager.releaseUnusedLocks(owner, List.copyOf(skippingLocks));
                skippingLocks.clear();
            }
            provisionalLocks = List.of();
            holdsOnlyUnconfirmedLocks = false;
            if (promisesReads) {
                claims.recordPromise();
            }
            if (!weakLocks.isEmpty()) {
                manager.requestWeakLocks(owner, weakLocks);
            }
            deferredParents.recordConfirmation();
            discardClaims();
            return ReplicatedTransaction.COMPLETED;
        }

        /** Acquires {@code locks} instead of the provisional ones, which an unfinished execution may yet need. */
        private CompletableFuture<@Nullable Void> replaceLocks(
                List<Lock> locks, List<Lock> keys, LockPurpose purpose, TransactionSnapshot.Step nextStep) {
            List<Lock> heldLocks = provisionalLocks.isEmpty()
                    ? provisionalLocks
                    : provisionalLocks.stream()
                            .filter(lock -> manager.getAvailability(owner, lock) == Availability.HELD)
                            .toList();
            provisionalLocks = purpose == LockPurpose.EXCLUSION
                    ? concat(heldLocks, manager.listNewLocks(owner, locks))
                    : heldLocks;
            return acquireLocks(locks, keys, isExecuting ? List.of() : heldLocks, purpose, nextStep);
        }

        private CompletableFuture<@Nullable Void> acquireLocks(
                List<Lock> locks, List<Lock> keys, LockPurpose purpose, TransactionSnapshot.Step nextStep) {
            return acquireLocks(locks, keys, List.of(), purpose, nextStep);
        }

        private CompletableFuture<@Nullable Void> acquireLocks(
                List<Lock> locks,
                List<Lock> keys,
                List<Lock> replacedLocks,
                LockPurpose purpose,
                TransactionSnapshot.Step nextStep) {
            if (!locks.isEmpty() && settings.getStatementKind() == StatementKind.BACKGROUND) {
                // A batch waits only while it holds nothing, so it is in no cycle that could fail a client.
                if (settings.getLockWaitTimeoutNanos() == 0 || manager.holdsOnlyOtherLocks(owner, List.of())) {
                    return acquireWithoutQueueing(locks, nextStep);
                }
                if (locks.size() > 1) {
                    List<Lock> awaited =
                            manager.listBlocked(owner, locks).stream().limit(1).toList();
                    return acquireLocks(awaited, keys, purpose, () -> acquireWithoutQueueing(locks, nextStep));
                }
            }
            CompletableFuture<@Nullable Void> wait = locks.isEmpty()
                    ? null
                    : manager.acquireLocks(
                            owner, locks, keys, replacedLocks, purpose, settings.getLockWaitTimeoutNanos());
            hasBarrier |= wait != null;
            return continueAfter(wait == null ? null : snapshot.recordBarrier(wait), nextStep);
        }

        /** A request that queues holds its earlier locks until its timeout is known, and a client could close a cycle. */
        private CompletableFuture<@Nullable Void> acquireWithoutQueueing(
                List<Lock> locks, TransactionSnapshot.Step nextStep) {
            hasBarrier = true;
            return continueAfter(
                    snapshot.recordBarrier(manager.requestAvailableLocks(owner, locks, locks.size(), Long.MAX_VALUE)),
                    () -> {
                        if (!manager.listDenied(owner, locks, locks.size()).isEmpty()) {
                            throw new TransactionException(Reason.LOCK_NOT_AVAILABLE, "A row of the batch is locked");
                        }
                        return nextStep.runStep();
                    });
        }

        /** During its execution a statement waits like any other, without a thread, for as long as it can restart. */
        private CompletableFuture<@Nullable Void> continueAfter(
                @Nullable CompletableFuture<@Nullable Void> wait, TransactionSnapshot.Step nextStep) {
            if (wait != null && !isExecuting) {
                return snapshot.continueAfter(wait, nextStep);
            }
            if (wait != null) {
                awaitOrRestart(wait);
            }
            return nextStep.runStep();
        }

        /** Catalog keys are left out, since a schema change then restarts the statement once. */
        private List<Access> listPlainReads() {
            boolean isStarving = staleExecutionCount >= MAX_STALE_EXECUTION_COUNT;
            List<Access> plainReads = new ArrayList<>();
            for (Access access : statement.getAccesses()) {
                boolean isRead = access.kind() == AccessKind.READ
                        || (access.kind() == AccessKind.SNAPSHOT_READ && isStarving && !isOnlyStatement);
                if (isRead && Keys.getKeyspaceId(access.key()) != Keys.CATALOG_KEYSPACE_ID) {
                    plainReads.add(access);
                }
            }
            return plainReads;
        }

        private boolean isContended(List<Lock> locks) {
            for (int index = 0; index < locks.size(); index++) {
                Lock lock = locks.get(index);
                if (lock.mode() != RowLockMode.INCREMENT
                        && services.contention().isContended(lock.toAccess().getContentionKey())) {
                    return true;
                }
            }
            return false;
        }
    }
}
