package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the queued requests that overlap a lock, and chooses the position of a new one. */
final class WaitQueues {
    private static final int FILTER_BITS = 10;

    private final NavigableMap<byte[], KeyQueue> queuesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final int[] keyRequestCountsByHash = new int[1 << FILTER_BITS];
    private final RangeLocks ranges = new RangeLocks();
    private final Set<QueuedRequest> requests = new LinkedHashSet<>();
    private final Set<QueuedRequest> passingRequests = new HashSet<>();

    Set<QueuedRequest> getRequests() {
        return requests;
    }

    /** Returns false only if no request overlaps {@code probe}. It needs no synchronization. */
    boolean mayHaveRequest(Lock probe) {
        return probe.end() == null
                ? mayHaveRequest(probe.keyspaceId(), probe.keyHash())
                : !queuesByKey.isEmpty()
                        || ranges.mayHaveLock(probe.keyspaceId())
                        || probe.resource() == Lock.Resource.GLOBAL;
    }

    boolean mayHaveRequest(LockHolder holder, int lockIndex) {
        return mayHaveRequest(holder.getKeyspaceId(lockIndex), holder.getKeyHash(lockIndex))
                || (holder.hasRanges() && mayHaveRequest(holder.getLock(lockIndex)));
    }

    boolean mayHaveRange(int keyspaceId) {
        return ranges.mayHaveLock(keyspaceId);
    }

    private boolean mayHaveRequest(int keyspaceId, int keyHash) {
        return keyRequestCountsByHash[getFilterIndex(keyHash)] > 0 || ranges.mayHaveLock(keyspaceId);
    }

    /** Searches the requests whose awaited lock conflicts with {@code probe}, including that of its own transaction. */
    boolean hasConflict(Lock probe, BiPredicate<QueuedRequest, Lock> predicate) {
        return hasConflict(probe, null, predicate);
    }

    void forEachConflict(Lock probe, Consumer<QueuedRequest> visitor) {
        var _ = hasConflict(probe, (request, _) -> {
            visitor.accept(request);
            return false;
        });
    }

    /** Returns the first request that conflicts with {@code probe}, behind {@code start} if that is not null. */
    @Nullable
    QueuedRequest findConflict(Lock probe, @Nullable QueuedRequest start) {
        List<QueuedRequest> found = new ArrayList<>(1);
        return hasConflict(probe, start, (request, _) -> found.add(request)) ? found.getFirst() : null;
    }

    /** Returns whether {@code request} waits behind another request. */
    boolean hasPredecessor(QueuedRequest request) {
        if (request.passesWaiters) {
            return false;
        }
        for (Lock lock : request.awaitedLocks) {
            if (ranges.hasConflict(lock, (holder, _) -> request.waitsBehind(requireNonNull(holder.queuedRequest)))) {
                return true;
            }
            for (KeyQueue queue : listQueues(lock)) {
                for (QueuedRequest other : queue.listIncompatible(lock.mode(), null)) {
                    if (!request.waitsBehind(other)) {
                        break;
                    }
                    if (other.conflictsWith(lock)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Returns whether each earlier request that overlaps {@code request}, which awaits one key, is an upgrade. */
    boolean followsOnlyUpgrades(QueuedRequest request) {
        Lock lock = request.awaitedLocks.getFirst();
        return requireNonNull(queuesByKey.get(lock.key())).followsOnlyUpgrades(request)
                && !ranges.hasLock(
                        lock,
                        (holder, _) ->
                                QueuedRequest.QUEUE_ORDER.compare(requireNonNull(holder.queuedRequest), request) < 0);
    }

    /** Visits the requests that wait behind {@code request}. It may omit those that also wait behind a visited one. */
    void forEachSuccessor(QueuedRequest request, Consumer<QueuedRequest> visitor) {
        for (Lock lock : request.awaitedLocks) {
            var _ = hasConflict(lock, request, (other, awaited) -> {
                if (!other.waitsBehind(request)) {
                    return false;
                }
                visitor.accept(other);
                return blocksRestOfQueue(awaited, lock);
            });
        }
    }

    /**
     * Adds the requests that the end of {@code lock} may have unblocked to {@code candidates}. It was awaited by {@code waiter}, or
     * granted if that is null.
     */
    void collectUnblocked(Lock lock, @Nullable QueuedRequest waiter, Set<QueuedRequest> candidates) {
        // No request covers an escrow, but only a wait for that escrow can tell it from a plain lock.
        boolean isReservation = lock.escrow() != null && !lock.awaitsEscrow();
        Lock probe = isReservation ? lock.withEscrow(null) : lock;
        var _ = hasConflict(probe, waiter, (request, awaited) -> {
            candidates.add(request);
            return blocksRestOfQueue(awaited, probe);
        });
        if (isReservation) {
            for (KeyQueue queue : listQueues(lock)) {
                queue.visitEscrowWaits(lock, candidates::add);
            }
        }
        for (QueuedRequest request : passingRequests) {
            if (request.conflictsWith(lock)) {
                candidates.add(request);
            }
        }
    }

    /**
     * Returns the lowest rank at which {@code memberId} may queue for {@code lock}. With arrival order alone, the backlog of a
     * node that returns from a blip would stop the other nodes. Only a request for a single key passes others, and only those
     * for the same key that hold no lock: passing a holder could close a cycle that nobody looks for.
     */
    long chooseRank(int memberId, Lock lock) {
        long[] rank = {0};
        Consumer<QueuedRequest> follow =
                other -> rank[0] = Math.max(rank[0], other.rank + (other.holder.memberId == memberId ? 1 : 0));
        var _ = ranges.hasLock(lock, (holder, _) -> {
            follow.accept(requireNonNull(holder.queuedRequest));
            return false;
        });
        for (KeyQueue queue : listQueues(lock)) {
            if (lock.end() == null) {
                queue.visitImpassable(memberId, follow);
            } else {
                queue.visitTails(follow);
            }
        }
        return rank[0];
    }

    void addRequest(QueuedRequest request) {
        request.holder.queuedRequest = request;
        requests.add(request);
        for (Lock lock : request.awaitedLocks) {
            if (lock.end() == null) {
                queuesByKey.computeIfAbsent(lock.key(), _ -> new KeyQueue()).addRequest(request);
                keyRequestCountsByHash[getFilterIndex(lock.keyHash())]++;
            } else {
                ranges.addLock(request.holder, lock);
            }
        }
    }

    /** Follows a change of the locks that {@code holder} holds. */
    void updateRequest(LockHolder holder) {
        QueuedRequest request = holder.queuedRequest;
        if (request != null && request.awaitedLocks.getFirst().end() == null) {
            requireNonNull(queuesByKey.get(request.awaitedLocks.getFirst().key()))
                    .updateRequest(request);
        }
    }

    void passWaiters(QueuedRequest request) {
        request.passesWaiters = true;
        passingRequests.add(request);
    }

    void removeRequest(QueuedRequest request) {
        for (Lock lock : request.awaitedLocks) {
            if (lock.end() == null) {
                KeyQueue queue = requireNonNull(queuesByKey.get(lock.key()));
                queue.removeRequest(request);
                if (queue.isEmpty()) {
                    queuesByKey.remove(lock.key());
                }
                keyRequestCountsByHash[getFilterIndex(lock.keyHash())]--;
            } else {
                ranges.removeLock(request.holder, lock);
            }
        }
        requests.remove(request);
        passingRequests.remove(request);
        request.holder.queuedRequest = null;
    }

    /** It visits the ranges first, and then each key's queue in order, from behind {@code start} if that is not null. */
    private boolean hasConflict(Lock probe, @Nullable QueuedRequest start, BiPredicate<QueuedRequest, Lock> predicate) {
        if (ranges.hasConflict(probe, (holder, lock) -> predicate.test(requireNonNull(holder.queuedRequest), lock))) {
            return true;
        }
        for (KeyQueue queue : listQueues(probe)) {
            for (QueuedRequest request : queue.listIncompatible(probe.mode(), start)) {
                Lock lock = request.awaitedLocks.getFirst();
                if (lock.conflictsWith(probe) && predicate.test(request, lock)) {
                    return true;
                }
            }
        }
        return false;
    }

    private Collection<KeyQueue> listQueues(Lock probe) {
        byte[] end = probe.end();
        if (end != null) {
            return probe.flag() == LockFlag.INTENTION
                    ? List.of()
                    : queuesByKey.subMap(probe.key(), end).values();
        }
        KeyQueue queue =
                keyRequestCountsByHash[getFilterIndex(probe.keyHash())] == 0 ? null : queuesByKey.get(probe.key());
        return queue == null ? List.of() : List.of(queue);
    }

    /** Returns whether the later requests that conflict with {@code lock} also conflict with {@code awaited}. */
    private static boolean blocksRestOfQueue(Lock awaited, Lock lock) {
        return awaited.end() == null && awaited.covers(lock);
    }

    private static int getFilterIndex(int keyHash) {
        return keyHash >>> (Integer.SIZE - FILTER_BITS);
    }
}
