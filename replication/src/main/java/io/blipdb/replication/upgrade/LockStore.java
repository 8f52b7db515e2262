package io.blipdb.replication.upgrade;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The holders and their locks, with the searches and changes that are the same in versions 3 and 4. */
final class LockStore {
    final NavigableMap<Long, Holder> holders = new TreeMap<>();

    /** The latest attempt of each transaction that can move between nodes. */
    final Map<Long, Holder> holdersByOwnerId = new HashMap<>();

    final LockIndex locks = new LockIndex();
    final LockIndex waiters = new LockIndex();
    final TableCapacity capacity = new TableCapacity();

    /** The awaited locks that overlap those that the current change has removed. */
    final NavigableSet<QueuedLock> grantCandidates = new TreeSet<>(QueuedLock.QUEUE_ORDER);

    /** Of the entry that is being applied. */
    long seqno;

    private long arrivalCount;

    /** An empty {@code encodedTable} stands for an empty table. */
    LockStore(byte[] encodedTable) {
        if (encodedTable.length == 0) {
            return;
        }
        var reader = new BinaryReader(encodedTable);
        arrivalCount = reader.readVarint();
        for (int remainingCount = reader.readVarintAsInt(); remainingCount > 0; remainingCount--) {
            Holder holder = Holder.readFrom(reader);
            if (reader.readBoolean()) {
                holdersByOwnerId.put(holder.attempt.ownerId(), holder);
            }
            holders.put(holder.transactionId, holder);
            holder.getLocks().forEach(this::addLock);
            holder.remainingTargets.forEach(target -> capacity.countLock(target, 1, false));
        }
    }

    byte[] encode() {
        var writer = new BinaryWriter(64);
        writer.writeVarint(arrivalCount).writeList(holders.values(), holder -> {
            holder.writeTo(writer);
            writer.writeBoolean(isLatestAttempt(holder));
        });
        return writer.toByteArray();
    }

    boolean isLatestAttempt(Holder holder) {
        return holder.equals(holdersByOwnerId.get(holder.attempt.ownerId()));
    }

    /** Returns the granted locks of {@code holder} that cover {@code target}. */
    List<QueuedLock> listCoveringLocks(Holder holder, LockTarget target) {
        return locks.listLocks(target.getFirstKey()).stream()
                .filter(lock -> lock.holder.equals(holder) && lock.isGranted && lock.target.covers(target))
                .toList();
    }

    boolean isHeld(Holder holder, LockTarget target) {
        return !holder.grantedLocks.isEmpty()
                && !listCoveringLocks(holder, target).isEmpty();
    }

    /** Returns whether another transaction holds a conflicting lock, or with {@code countsWaiters} awaits one. */
    boolean hasConflict(long transactionId, LockTarget target, boolean countsWaiters) {
        LockMode mode = target.getMode();
        return locks.hasLock(
                target,
                lock -> lock.holder.transactionId != transactionId
                        && (lock.isGranted || countsWaiters)
                        && !lock.mode.isCompatibleWith(mode));
    }

    boolean isBlocked(QueuedLock lock) {
        return locks.hasLock(lock.target, lock::waitsFor);
    }

    boolean isDeadlocked(Holder start) {
        return !start.grantedLocks.isEmpty() && listTransitiveWaiters(start).contains(start);
    }

    Set<Holder> listTransitiveWaiters(Holder start) {
        Set<Holder> visited = new HashSet<>();
        Deque<Holder> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            for (QueuedLock lock : pending.remove().getLocks()) {
                for (QueuedLock waiter : waiters.listLocks(lock.target)) {
                    if (waiter.waitsFor(lock) && visited.add(waiter.holder)) {
                        pending.add(waiter.holder);
                    }
                }
            }
        }
        return visited;
    }

    void addGrantedLock(Holder holder, LockTarget target) {
        var lock = new QueuedLock(holder, target, 0, ++arrivalCount);
        markGranted(lock);
        addLock(lock);
    }

    QueuedLock addAwaitedLock(Holder holder, LockTarget target) {
        var lock = new QueuedLock(holder, target, chooseRank(holder.memberId, target), ++arrivalCount);
        addLock(lock);
        holder.awaitedLock = lock;
        lock.passesWaiters = isDeadlocked(holder);
        return lock;
    }

    void grantAwaitedLock(QueuedLock lock) {
        lock.holder.awaitedLock = null;
        if (lock.target.isWaitOnly()) {
            removeLock(lock);
        } else {
            waiters.removeLock(lock);
            markGranted(lock);
        }
    }

    void releaseLocks(Holder holder, Predicate<QueuedLock> isReleased) {
        holder.grantedLocks.stream().filter(isReleased).forEach(this::removeLock);
        holder.grantedLocks.removeIf(isReleased);
    }

    /** Such a lock is only ever the first of its holder. */
    void releasePreemptibleLock(Holder holder) {
        if (!holder.grantedLocks.isEmpty()
                && holder.grantedLocks.getFirst().target.isPreemptible()) {
            removeLock(holder.grantedLocks.removeFirst());
        }
    }

    void cancelWait(Holder holder) {
        if (holder.awaitedLock != null) {
            removeLock(holder.awaitedLock);
            holder.awaitedLock = null;
            setRemainingTargets(holder, List.of());
        }
    }

    void removeHolder(@Nullable Holder holder) {
        if (holder != null) {
            holders.remove(holder.transactionId);
            holdersByOwnerId.remove(holder.attempt.ownerId(), holder);
            cancelWait(holder);
            releaseLocks(holder, _ -> true);
        }
    }

    void setRemainingTargets(Holder holder, List<LockTarget> targets) {
        holder.remainingTargets.forEach(target -> capacity.countLock(target, -1, false));
        holder.remainingTargets = List.copyOf(targets);
        targets.forEach(target -> capacity.countLock(target, 1, false));
    }

    /** The members take turns in a queue. */
    private long chooseRank(int memberId, LockTarget target) {
        long rank = 1;
        List<QueuedLock> overlapping = locks.listLocks(target);
        overlapping.sort(QueuedLock.QUEUE_ORDER);
        boolean isFirstWaiter = true;
        for (QueuedLock lock : overlapping) {
            if (lock.holder.memberId == memberId) {
                rank = Math.max(rank, lock.rank + 1);
            } else if (isFirstWaiter
                    || !lock.holder.grantedLocks.isEmpty()
                    || target.end() != null
                    || lock.target.end() != null) {
                rank = Math.max(rank, lock.rank);
            }
            isFirstWaiter &= lock.isGranted;
        }
        return rank;
    }

    private void markGranted(QueuedLock lock) {
        Holder holder = lock.holder;
        holder.firstGrantSeqno = holder.grantedLocks.isEmpty() ? seqno : holder.firstGrantSeqno;
        holder.grantSeqno = seqno;
        holder.grantedLocks.add(lock);
        lock.isGranted = true;
    }

    private void addLock(QueuedLock lock) {
        locks.addLock(lock);
        if (!lock.isGranted) {
            waiters.addLock(lock);
        }
        capacity.countLock(lock.target, 1, true);
    }

    private void removeLock(QueuedLock lock) {
        locks.removeLock(lock);
        if (!lock.isGranted) {
            waiters.removeLock(lock);
        }
        capacity.countLock(lock.target, -1, true);
        grantCandidates.addAll(waiters.listLocks(lock.target));
    }
}
