package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.replication.LockWait;
import io.blipdb.replication.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the questions that this node's transactions have for its copy of the lock table. Thread-safe. */
public final class LockTableReader {
    /** A transaction in a queue. */
    public record Successor(int memberId, long transactionId) {}

    private final SharedLockTable table;

    LockTableReader(SharedLockTable table) {
        this.table = table;
    }

    /** Returns whether {@code owner} can rely on {@code lock}. A copy relies on the locks of its original. */
    public boolean isHeld(LockOwner owner, Lock lock) {

        if (owner.isCopy) {
            return isHeldByEarlierAttempt(owner.identity, lock);
        }
        return owner.hasSentCommand && owner.pendingReleaseCount.get() == 0 && isGranted(owner, lock);
    }

    /** Returns the transaction that will probably get {@code lock} after {@code owner}, which holds or awaits it. */
    public Optional<Successor> findSuccessor(LockOwner owner, Lock lock) {
        return readTable(current -> {
            LockHolder holder = current.findHolder(owner.id);
            QueuedRequest next =
                    holder == null ? null : current.getRules().queues().findConflict(lock, holder.queuedRequest);
            return Optional.ofNullable(next)
                    .map(request -> new Successor(request.holder.memberId, request.holder.transactionId));
        });
    }

    boolean areHeld(LockOwner owner, List<Lock> locks) {
        for (int index = 0; index < locks.size(); index++) {
            if (!isHeld(owner, locks.get(index))) {
                return false;
            }
        }
        return true;
    }

    boolean isBlocked(LockOwner owner, Lock lock) {
        return hasConflict(owner.id, lock) && !isHeld(owner, lock);
    }

    /** Returns those of {@code locks} on which another transaction holds or awaits an explicit lock. */
    public List<Lock> listBlocked(LockOwner owner, List<Lock> locks) {
        return locks.stream().filter(lock -> isBlocked(owner, lock)).toList();
    }

    /** Returns the locks that were refused. The table stops at the last one that it grants, so later ones were not. */
    public List<Lock> listDenied(LockOwner owner, List<Lock> locks, int maxCount) {
        List<Lock> denied = new ArrayList<>();
        for (int index = 0; index < locks.size() && index - denied.size() < maxCount; index++) {
            if (!isHeld(owner, locks.get(index))) {
                denied.add(locks.get(index));
            }
        }
        return denied;
    }

    /** Returns those of {@code locks} that {@code owner} lacks, whether or not a pending release takes effect. */
    public List<Lock> listNewLocks(LockOwner owner, List<Lock> locks) {
        if (!owner.hasSentCommand) {
            return locks;
        }
        List<Lock> newLocks = new ArrayList<>(locks.size());
        for (int index = 0; index < locks.size(); index++) {
            if (!isGranted(owner, locks.get(index))) {
                newLocks.add(locks.get(index));
            }
        }
        return newLocks;
    }

    /** The opposite of {@link #listNewLocks}, for one lock. */
    public boolean holdsLock(LockOwner owner, Lock lock) {
        return owner.hasSentCommand && isGranted(owner, lock);
    }

    /** Returns the lock with which {@code owner} holds {@code reservation}, perhaps since before a move, or null. */
    public @Nullable Lock findHeldReservation(LockOwner owner, Lock reservation) {
        if (!owner.hasSentCommand || owner.pendingReleaseCount.get() > 0) {
            return null;
        }
        Escrow escrow = requireNonNull(reservation.escrow());
        return listHeldLocks(owner).stream()
                .filter(lock -> escrow.isSameDelta(lock.escrow()) && lock.containsKey(reservation.key()))
                .findFirst()
                .orElse(null);
    }

    public boolean mayHaveReservations() {
        return table.mayHaveEscrow();
    }

    /** Returns whether {@code owner}, or the earlier attempt that it is to take over, holds a lock that matches. */
    public boolean hasAttemptWithLock(LockOwner owner, Predicate<Lock> predicate) {
        return hasAttempt(owner.id, owner.identity, holder -> holder.findLock(predicate) != null);
    }

    /** See {@link io.blipdb.replication.TransactionManager#getLockHolderIdsByKeyspace}. */
    public SetMultimap<Integer, Long> getHolderIdsByKeyspace() {
        return readTable(current -> {
            SetMultimap<Integer, Long> holderIds = HashMultimap.create();
            for (LockHolder holder : current.getHolders()) {
                holder.getLocks().forEach(lock -> holderIds.put(lock.keyspaceId(), holder.transactionId));
            }
            return holderIds;
        });
    }

    /** Returns whether an attempt of {@code ownerId} before {@code attempt} holds or awaits locks, as far as this node knows. */
    public boolean hasEarlierAttempt(long ownerId, int attempt) {
        var identity = new OwnerIdentity(ownerId, attempt);
        return table.readOptimistically(current -> {
            LockHolder latest = current.getRules().holders().findLatestAttempt(identity);
            return latest != null && latest.holdsOrAwaitsMovableLocks() && latest.identity.precedes(identity);
        });
    }

    public List<Long> listOwnerIds() {
        return readTable(current -> current.getHolders().stream()
                .filter(LockHolder::holdsOrAwaitsMovableLocks)
                .map(holder -> holder.identity.ownerId())
                .toList());
    }

    public List<LockWait> listWaits(int maxCount, IntFunction<String> memberNames) {
        return readTable(current -> current.getRules().listWaits(maxCount, memberNames));
    }

    boolean isEmpty() {
        return !table.appearsInUse() && table.readOptimistically(LockTable::isEmpty);
    }

    boolean isGranted(LockOwner owner, Lock lock) {
        HolderSnapshot snapshot = owner.holderSnapshot;
        Boolean isHeld = snapshot == null ? null : snapshot.testLock(lock);
        return isHeld != null
                ? isHeld
                : table.readOptimistically(current -> current.getRules().isHeld(owner.id, lock));
    }

    boolean isHolder(LockOwner owner) {
        HolderSnapshot snapshot = owner.holderSnapshot;
        return (snapshot == null || !snapshot.isRemoved()) && hasHolder(owner.id, _ -> true);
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

    /** Returns whether another transaction holds an explicit lock that conflicts with {@code lock}. */
    public boolean hasConflictingHolder(LockOwner owner, Lock lock) {
        return mayMatch(lock, rules -> rules.hasConflictingHolder(owner.id, lock))
                && (lock.end() == null
                        || readTable(current -> current.getRules().hasConflictingHolder(owner.id, lock)));
    }

    /** Returns the conflicting locks that other transactions hold on single keys of {@code range}. */
    public List<Lock> listKeyLocks(LockOwner owner, Lock range) {
        Set<Lock> locks = new LinkedHashSet<>();
        visitConflicts(owner.id, List.of(range), (_, lock) -> lock.end() == null && locks.add(lock));
        return List.copyOf(locks);
    }

    /** Returns one insert lock of each other transaction that has inserted a key of {@code reads}. */
    public List<Lock> listInsertLocks(LockOwner owner, List<Lock> reads) {
        return listInsertLocks(owner, reads, Long.MAX_VALUE);
    }

    /** The same for the transactions that had locks at {@code maxSeqno}. */
    public List<Lock> listInsertLocks(LockOwner owner, List<Lock> reads, long maxSeqno) {
        Map<LockHolder, Lock> locksByHolder = new LinkedHashMap<>();
        visitConflicts(
                owner.id,
                reads,
                (holder, lock) -> lock.flag() == LockFlag.INSERTED
                        && holder.firstGrantSeqno <= maxSeqno
                        && locksByHolder.putIfAbsent(holder, lock) == null);
        return List.copyOf(locksByHolder.values());
    }

    /** Returns the locks with which other transactions may have changed an existing row of {@code reads}. */
    public List<Lock> listWriteLocks(LockOwner owner, List<Lock> reads) {
        Set<Lock> locks = new LinkedHashSet<>();
        visitConflicts(owner.id, reads, (_, lock) -> lock.flag() == LockFlag.NONE && locks.add(lock));
        return List.copyOf(locks);
    }

    /** Returns whether an open transaction has a reservation of {@code counterKey}; see {@link Escrow}. */
    public boolean hasReservations(byte[] counterKey) {
        return table.mayHaveEscrow()
                && table.readOptimistically(current -> getEscrows(current).hasReservations(counterKey));
    }

    /** Returns the reservations of {@code counterKey} by all transactions. */
    public Multiset<RowKey> copyReservations(byte[] counterKey) {
        return readTable(current -> getEscrows(current).copyAmounts(counterKey));
    }

    /** Like {@link #copyReservations}, without those of {@code owner}. */
    public Multiset<RowKey> copyOtherReservations(LockOwner owner, byte[] counterKey) {
        return readTable(current -> {
            Multiset<RowKey> amounts = getEscrows(current).copyAmounts(counterKey);
            LockHolder holder = current.findHolder(owner.id);
            for (Lock lock : holder == null || !holder.hasEscrows() ? List.<Lock>of() : holder.getLocks()) {
                Escrow escrow = lock.escrow();
                if (escrow != null && lock.containsKey(counterKey)) {
                    amounts.remove(escrow.amount());
                }
            }
            return amounts;
        });
    }

    /** Returns the reservation locks of other transactions, oldest first, up to {@code endLock} if that is granted. */
    public List<Lock> listOtherReservations(LockOwner owner, byte[] counterKey, Lock endLock) {
        return readTable(current -> getEscrows(current)
                .streamReservations(counterKey)
                .takeWhile(reservation -> !reservation.lock().equals(endLock))
                .filter(reservation -> reservation.holder().transactionId != owner.id)
                .map(EscrowIndex.Reservation::lock)
                .toList());
    }

    boolean hasHolder(long transactionId, Predicate<LockHolder> predicate) {
        return table.readOptimistically(current -> {
            LockHolder holder = current.findHolder(transactionId);
            return holder != null && predicate.test(holder);
        });
    }

    /** See {@link SharedLockTable#mayHaveHolder}. */
    boolean mayHaveHolder(Predicate<LockHolder> predicate) {
        return table.mayHaveHolder(predicate);
    }

    /** Like {@link #hasHolder}, but it prefers an earlier attempt of {@code identity}. */
    boolean hasAttempt(long transactionId, OwnerIdentity identity, Predicate<LockHolder> predicate) {
        return table.readOptimistically(current -> {
            LockHolder earlier = findEarlierAttempt(current, identity);
            LockHolder holder = earlier != null ? earlier : current.findHolder(transactionId);
            return holder != null && predicate.test(holder);
        });
    }

    public List<Lock> listHeldLocks(LockOwner owner) {
        return readTable(current -> {
            LockHolder holder = current.findHolder(owner.id);
            return holder == null ? List.of() : holder.getLocks();
        });
    }

    /** Returns whether an attempt before {@code identity} holds locks that it can take over. */
    boolean hasEarlierAttempt(OwnerIdentity identity) {
        return table.readOptimistically(current -> findEarlierAttempt(current, identity) != null);
    }

    /** Returns whether the transaction is a holder whose locks no later attempt would take over. */
    boolean isSuperseded(long transactionId) {
        return hasHolder(transactionId, holder -> !holder.isLatestAttempt);
    }

    /** See {@link LockCapacity#hasRoomWithoutReserve}. */
    public boolean hasRoomWithoutReserve(List<Lock> addedLocks) {
        return table.hasRoomWithoutReserve(addedLocks);
    }

    /** Returns whether {@code addedLocks} would leave half of the table to other transactions, or inserted ranges a quarter. */
    public boolean hasRoomForOptionalLocks(LockOwner owner, List<Lock> addedLocks) {
        return table.hasRoomWithoutReserve(addedLocks)
                || table.readOptimistically(current -> current.hasRoomForOptionalLocks(owner.id, addedLocks)
                        || (addedLocks.stream().allMatch(Lock::isInsertedRange)
                                && current.hasRoomForInsertedRanges(addedLocks)));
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
                    var _ = granted.getRangeLocks().hasConflict(probe, null, search);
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

    private boolean isHeldByEarlierAttempt(OwnerIdentity identity, Lock lock) {
        return table.readOptimistically(current -> {
            LockHolder earlier = findEarlierAttempt(current, identity);
            return earlier != null && current.getRules().isHeld(earlier.transactionId, lock);
        });
    }
}
