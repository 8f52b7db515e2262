package io.blipdb.replication.lock;

import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.replication.RowKey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the questions that this node's transactions have for its copy of the lock table. Thread-safe. */
record LockTableReader(SharedLockTable table) {
    boolean isEmpty() {
        return table.readOptimistically(LockTable::isEmpty);
    }

    boolean isHeld(long transactionId, Lock lock) {
        return table.readOptimistically(current -> current.getRules().isHeld(transactionId, lock));
    }

    /**
     * Returns whether another transaction holds or awaits a conflicting lock. It may miss one that the writer is adding,
     * which certification then finds. A range whose search would traverse all locks counts as locked.
     */
    boolean hasConflict(long transactionId, Lock lock) {
        return mayMatch(lock, rules -> rules.hasConflict(transactionId, lock));
    }

    /** Like {@link #hasConflict}, for {@link LockRules#isUnavailable}. */
    boolean isUnavailable(long transactionId, Lock lock) {
        return mayMatch(lock, rules -> rules.isUnavailable(transactionId, lock));
    }

    boolean hasConflictingHolder(long transactionId, Lock lock) {
        return mayMatch(lock, rules -> rules.hasConflictingHolder(transactionId, lock))
                && (lock.end() == null
                        || readTable(current -> current.getRules().hasConflictingHolder(transactionId, lock)));
    }

    /** See {@link LockManager#listKeyLocks}. */
    List<Lock> listKeyLocks(long transactionId, Lock range) {
        Set<Lock> locks = new LinkedHashSet<>();
        visitConflicts(transactionId, List.of(range), (_, lock) -> lock.end() == null && locks.add(lock));
        return List.copyOf(locks);
    }

    /** See {@link LockManager#listInsertLocks}. */
    List<Lock> listInsertLocks(long transactionId, List<Lock> reads) {
        Map<LockHolder, Lock> locksByHolder = new LinkedHashMap<>();
        visitConflicts(
                transactionId,
                reads,
                (holder, lock) -> lock.flag() == LockFlag.INSERTED && locksByHolder.putIfAbsent(holder, lock) == null);
        return List.copyOf(locksByHolder.values());
    }

    /** See {@link LockManager#listWriteLocks}. */
    List<Lock> listWriteLocks(long transactionId, List<Lock> reads) {
        Set<Lock> locks = new LinkedHashSet<>();
        visitConflicts(
                transactionId,
                reads,
                (_, lock) -> (lock.flag() == LockFlag.NONE || lock.flag() == LockFlag.TENTATIVE) && locks.add(lock));
        return List.copyOf(locks);
    }

    boolean hasReservations(byte[] counterKey) {
        return table.mayHaveEscrow()
                && table.readOptimistically(current -> getEscrows(current).hasReservations(counterKey));
    }

    Multiset<RowKey> copyReservations(byte[] counterKey) {
        return readTable(current -> getEscrows(current).copyAmounts(counterKey));
    }

    /** See {@link LockManager#listOtherReservations}. */
    List<Lock> listOtherReservations(long transactionId, byte[] counterKey, @Nullable Lock endLock) {
        return readTable(current -> getEscrows(current)
                .streamReservations(counterKey)
                .takeWhile(reservation -> !reservation.lock().equals(endLock))
                .filter(reservation -> reservation.holder().transactionId != transactionId)
                .map(EscrowIndex.Reservation::lock)
                .toList());
    }

    boolean hasHolder(long transactionId, Predicate<LockHolder> predicate) {
        return table.readOptimistically(current -> {
            LockHolder holder = current.findHolder(transactionId);
            return holder != null && predicate.test(holder);
        });
    }

    /** Like {@link #hasHolder}, but it prefers an earlier attempt of {@code identity}. */
    boolean hasAttempt(long transactionId, OwnerIdentity identity, Predicate<LockHolder> predicate) {
        return table.readOptimistically(current -> {
            LockHolder earlier = findEarlierAttempt(current, identity);
            LockHolder holder = earlier != null ? earlier : current.findHolder(transactionId);
            return holder != null && predicate.test(holder);
        });
    }

    /** Returns the {@link LockFlag#TENTATIVE} lock of the holder that {@link #hasAttempt} tests, or null. */
    @Nullable
    Lock findTentativeLock(long transactionId, OwnerIdentity identity) {
        Lock[] firstLock = new Lock[1];
        boolean isTentative = hasAttempt(transactionId, identity, holder -> {
            if (!holder.hasLocks()) {
                return false;
            }
            firstLock[0] = holder.getLock(0);
            return firstLock[0].flag() == LockFlag.TENTATIVE;
        });
        return isTentative ? firstLock[0] : null;
    }

    List<Lock> listLocks(long transactionId) {
        return readTable(current -> {
            LockHolder holder = current.findHolder(transactionId);
            return holder == null ? List.of() : holder.getLocks();
        });
    }

    /** Returns whether an attempt before {@code identity} holds locks that it can take over. */
    boolean hasEarlierAttempt(OwnerIdentity identity) {
        return table.readOptimistically(current -> findEarlierAttempt(current, identity) != null);
    }

    boolean isHeldByEarlierAttempt(OwnerIdentity identity, Lock lock) {
        return table.readOptimistically(current -> {
            LockHolder earlier = findEarlierAttempt(current, identity);
            return earlier != null && current.getRules().isHeld(earlier.transactionId, lock);
        });
    }

    /** Returns whether the transaction is a holder whose locks no later attempt would take over. */
    boolean isSuperseded(long transactionId) {
        return hasHolder(transactionId, holder -> !holder.isLatestAttempt);
    }

    boolean hasRoomForOptionalLocks(long transactionId, List<Lock> addedLocks) {
        return table.readOptimistically(current -> current.hasRoomForOptionalLocks(transactionId, addedLocks));
    }

    /** See {@link SharedLockTable#readTable}. */
    <T> T readTable(Function<LockTable, T> query) {
        return table.readTable(query);
    }

    private boolean mayMatch(Lock lock, Predicate<LockRules> query) {
        return table.mayHaveLock(lock)
                && table.readOptimistically(
                        current -> current.getRules().granted().needsScan(lock) || query.test(current.getRules()));
    }

    /**
     * Visits the granted locks of other transactions that conflict with {@code probes}, which have one mode, and ignores the
     * results of {@code visitor}. One traversal of all locks serves the ranges that need it.
     */
    private void visitConflicts(long transactionId, List<Lock> probes, LockPredicate visitor) {
        if (probes.stream().noneMatch(table::mayHaveLock)) {
            return;
        }
        LockPredicate search = (holder, lock) -> {
            var _ = holder.transactionId != transactionId && visitor.test(holder, lock);
            return false;
        };
        var _ = readTable(current -> {
            GrantedLocks granted = current.getRules().granted();
            RangeSet<RowKey> scannedRanges = TreeRangeSet.create();
            Set<Integer> scannedKeyspaceIds = new HashSet<>();
            for (Lock probe : probes) {
                if (granted.needsScan(probe)) {
                    scannedRanges.add(Range.closedOpen(new RowKey(probe.key()), new RowKey(probe.getExclusiveEnd())));
                    scannedKeyspaceIds.add(probe.keyspaceId());
                    var _ = granted.getRangeLocks().hasConflict(probe, search);
                } else {
                    var _ = granted.hasConflict(probe, search);
                }
            }
            return !scannedRanges.isEmpty()
                    && granted.scanKeyLocks(
                            scannedKeyspaceIds::contains,
                            (holder, lock) -> !lock.mode()
                                            .isCompatibleWith(probes.getFirst().mode())
                                    && scannedRanges.contains(new RowKey(lock.key()))
                                    && search.test(holder, lock));
        });
    }

    private static @Nullable LockHolder findEarlierAttempt(LockTable current, OwnerIdentity identity) {
        LockHolder latest = current.getRules().holders().findLatestAttempt(identity);
        return latest != null && latest.hasMovableLocks() && latest.identity.precedes(identity) ? latest : null;
    }

    private static EscrowIndex getEscrows(LockTable current) {
        return current.getRules().granted().getEscrows();
    }
}
