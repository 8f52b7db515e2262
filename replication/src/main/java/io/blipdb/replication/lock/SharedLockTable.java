package io.blipdb.replication.lock;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.Writeset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares the {@link LockTable} between one writer at a time and the threads of transactions. Those read optimistically,
 * because the writer is the apply thread, for which every commit and read waits, and a reader can be preempted.
 */
final class SharedLockTable {
    private static final int MAX_OPTIMISTIC_READ_COUNT = 256;

    private final StampedLock guard = new StampedLock();
    private final LockPrefetcher prefetcher = new LockPrefetcher();
    private volatile LockTable table;

    SharedLockTable(LockTable table) {
        this.table = table;
    }

    boolean isHeld(long transactionId, Access access) {
        return readOptimistically(current -> current.isHeld(transactionId, access));
    }

    /**
     * Returns whether another transaction holds or awaits a conflicting lock. It may miss one that the writer is adding or
     * moving, which certification then finds. A range that only the writer could search counts as locked.
     */
    boolean hasConflict(long transactionId, Access access) {
        return table.getQueues().mayHaveLock(access)
                && readOptimistically(current -> current.getQueues().needsPreparation(access)
                        || current.hasConflict(transactionId, access, true));
    }

    /** See {@link LockTable#isUnavailable}. */
    boolean isUnavailable(long transactionId, Access access) {
        return table.getQueues().mayHaveLock(access)
                && readOptimistically(current ->
                        current.getQueues().needsPreparation(access) || current.isUnavailable(transactionId, access));
    }

    boolean hasConflictingHolder(long transactionId, Access access) {
        return hasConflict(transactionId, access)
                && readTable(current -> current.hasConflictingHolder(transactionId, access));
    }

    boolean mayHaveLockInKeyspace(int keyspaceId) {
        return table.getQueues().mayHaveLockInKeyspace(keyspaceId);
    }

    /** See {@link LockManager#listKeyLocks}. */
    List<Access> listKeyLocks(long transactionId, Access range) {
        return readTable(current -> current.listConflictingKeyLocks(transactionId, range)).stream()
                .map(lock -> lock.access)
                .toList();
    }

    /** See {@link LockManager#listInsertLocks}. */
    List<Access> listInsertLocks(long transactionId, List<Access> reads) {
        if (!readOptimistically(current -> reads.stream().anyMatch(current.getQueues()::mayHaveLock))) {
            return List.of();
        }
        Predicate<Lock> isInsert =
                lock -> lock.holder.transactionId != transactionId && InsertLocks.isInsertLock(lock.access);
        Map<LockHolder, Access> locksByHolder = new LinkedHashMap<>();
        readTable(current -> current.listKeyLocks(reads, isInsert))
                .forEach(lock -> locksByHolder.putIfAbsent(lock.holder, lock.access));
        return List.copyOf(locksByHolder.values());
    }

    /** See {@link LockManager#listWriteLocks}. */
    List<Access> listWriteLocks(long transactionId, List<Access> reads) {
        if (!readOptimistically(current -> reads.stream().anyMatch(current.getQueues()::mayHaveLock))) {
            return List.of();
        }
        Predicate<Lock> permitsWrite = lock -> lock.holder.transactionId != transactionId
                && !lock.mode.isCompatibleWith(RowLockMode.SHARED)
                && !InsertLocks.isInsertLock(lock.access)
                && !PreemptibleLocks.isPreemptible(lock.access);
        return readTable(current -> current.listGrantedLocks(reads, permitsWrite)).stream()
                .map(lock -> lock.access)
                .toList();
    }

    boolean hasReservations(byte[] counterKey) {
        return mayHaveLockInKeyspace(Keys.RESERVATION_KEYSPACE_ID)
                && readOptimistically(current -> current.getReservations().hasReservations(counterKey));
    }

    /** See {@link LockManager#listOtherReservations}. */
    List<Access> listOtherReservations(long transactionId, byte[] counterKey, @Nullable Access endLock) {
        List<Lock> locks = new ArrayList<>();
        return readTable(current -> {
            current.getQueues().forEachLock(ReservationLocks.createSearchRange(counterKey), locks::add);
            return locks.stream()
                    .filter(lock -> lock.isGranted && ReservationLocks.isReservation(lock.access))
                    .sorted(Comparator.comparingLong(lock -> lock.arrivalNumber))
                    .takeWhile(lock -> !lock.access.equals(endLock))
                    .filter(lock -> lock.holder.transactionId != transactionId)
                    .map(lock -> lock.access)
                    .toList();
        });
    }

    boolean hasHolder(long transactionId, Predicate<LockHolder> predicate) {
        return readOptimistically(current -> {
            LockHolder holder = current.findHolder(transactionId);
            return holder != null && predicate.test(holder);
        });
    }

    /** Returns whether an attempt before {@code identity} holds locks that it can take over. */
    boolean hasEarlierAttempt(OwnerIdentity identity) {
        return readOptimistically(current -> findEarlierAttempt(current, identity) != null);
    }

    boolean isHeldByEarlierAttempt(OwnerIdentity identity, Access access) {
        return readOptimistically(current -> {
            LockHolder earlier = findEarlierAttempt(current, identity);
            return earlier != null && current.isHeld(earlier.transactionId, access);
        });
    }

    private static @Nullable LockHolder findEarlierAttempt(LockTable current, OwnerIdentity identity) {
        LockHolder latest = current.findLatestAttempt(identity);
        return latest != null && latest.hasMovableLocks() && latest.identity.precedes(identity) ? latest : null;
    }

    /** Returns whether the transaction is a holder whose locks no later attempt would take over. */
    boolean isSuperseded(long transactionId) {
        return readOptimistically(current -> {
            LockHolder holder = current.findHolder(transactionId);
            return holder != null && !holder.equals(current.findLatestAttempt(holder.identity));
        });
    }

    boolean hasRoomForOptionalLocks(long transactionId, List<Access> addedLocks) {
        return readOptimistically(current -> current.hasRoomForOptionalLocks(transactionId, addedLocks));
    }

    boolean isEmpty() {
        return readOptimistically(LockTable::isEmpty);
    }

    /** Runs {@code query}, which may be long, and blocks the writer meanwhile. */
    <T> T readTable(Function<LockTable, T> query) {
        long stamp = guard.readLock();
        try {
            return query.apply(table);
        } finally {
            guard.unlockRead(stamp);
        }
    }

    /** Returns an access for which {@code writeset} must be rejected. Only the writer may call it. */
    @Nullable
    Access findLockedAccess(Writeset writeset) {
        if (table.isEmpty()) {
            return null;
        }
        LockHolder committer = table.findHolder(writeset.transactionId());
        if (committer != null && committer.isRevoked) {
            return writeset.accesses().getFirst();
        }
        for (GuardedDelta delta : writeset.deltas()) {
            // A delta without a reservation has not been checked against those of others.
            if (table.getReservations().hasReservations(delta.key())
                    && (committer == null
                            || committer.findLock(lock -> ReservationLocks.isReservationOf(lock, delta.key()))
                                    == null)) {
                return Access.ofKey(AccessKind.DELTA, delta.key(), 0);
            }
        }
        return writeset.findAccess(access -> isLocked(writeset.transactionId(), access));
    }

    /** Returns whether a commit of {@code access} would fail the holder of a lock. */
    private boolean isLocked(long transactionId, Access access) {
        LockQueues queues = table.getQueues();
        if (access.kind() == AccessKind.REFERENCE) {
            return access.end() == null
                    && queues.mayHaveLockInKeyspace(access)
                    && table.hasConflict(transactionId, ReferenceLocks.createReferenceLock(access.key()), false);
        }
        if (!access.kind().needsLock() || !queues.mayHaveLockInKeyspace(access) || !queues.mayHaveLock(access)) {
            return false;
        }
        if (queues.needsPreparation(access)) {
            changeTable(_ -> queues.prepareSearch(access));
        }
        // A lock of the committer has passed the conflicting ones; see LockUpgrades.
        return table.hasConflict(transactionId, access, false) && !table.isHeld(transactionId, access);
    }

    /** Only the writer may call it. */
    void prefetchCommits(List<Writeset> writesets) {
        if (!table.isEmpty()) {
            prefetcher.prefetchCommits(table, writesets);
        }
    }

    void applyCommands(List<LockCommand> commands, int memberId, long seqno, BiPredicate<Access, Long> changedSince) {
        prefetcher.prefetchRequests(table, commands);
        changeTable(current -> {
            for (int index = 0; index < commands.size(); index++) {
                current.applyCommand(commands.get(index), memberId, seqno, changedSince);
            }
        });
    }

    void releaseCommitted(long transactionId, long seqno) {
        if (table.findHolder(transactionId) != null) {
            changeTable(current -> current.releaseCommitted(transactionId, seqno));
        }
    }

    void retainMembers(List<Integer> memberIds, long seqno) {
        changeTable(current -> current.retainMembers(memberIds, seqno));
    }

    void replaceTable(LockTable replacement) {
        changeTable(_ -> table = replacement);
    }

    private void changeTable(Consumer<LockTable> change) {
        long stamp = guard.writeLock();
        try {
            change.accept(table);
        } finally {
            guard.unlockWrite(stamp);
        }
    }

    /** {@code query} changes nothing and terminates in any state of the table. */
    private boolean readOptimistically(Predicate<LockTable> query) {
        for (int readCount = 0; readCount < MAX_OPTIMISTIC_READ_COUNT; readCount++) {
            long stamp = guard.tryOptimisticRead();
            try {
                boolean result = stamp != 0 && query.test(table);
                if (guard.validate(stamp)) {
                    return result;
                }
            } catch (RuntimeException failure) {
                if (guard.validate(stamp)) {
                    throw failure;
                }
            }
            Thread.onSpinWait();
        }
        return readTable(query::test);
    }
}
