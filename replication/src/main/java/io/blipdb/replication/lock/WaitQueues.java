package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Finds the queued requests that overlap a lock, and chooses the position of a new one. */
final class WaitQueues {
    private static final int FILTER_BITS = 10;

    private record Position(byte[] key, long rank, long arrivalNumber) implements Comparable<Position> {
        @Override
        public int compareTo(Position other) {
            int order = Arrays.compareUnsigned(key, other.key);
            order = order != 0 ? order : Long.compare(rank, other.rank);
            return order != 0 ? order : Long.compare(arrivalNumber, other.arrivalNumber);
        }
    }

    private final NavigableMap<Position, QueuedRequest> keyRequests = new TreeMap<>();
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
                : !keyRequests.isEmpty()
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
        return hasConflict(probe, getKeyRequests(probe), predicate);
    }

    void forEachConflict(Lock probe, Consumer<QueuedRequest> visitor) {
        var _ = hasConflict(probe, (request, _) -> {
            visitor.accept(request);
            return false;
        });
    }

    /** Returns whether {@code request} waits behind another request. */
    boolean hasPredecessor(QueuedRequest request) {
        for (Lock lock : request.awaitedLocks) {
            NavigableMap<Position, QueuedRequest> queue = lock.end() == null
                    ? keyRequests.subMap(new Position(lock.key(), 0, 0), true, getPosition(request), false)
                    : getKeyRequests(lock);
            if (!request.passesWaiters && hasConflict(lock, queue, (other, _) -> request.waitsBehind(other))) {
                return true;
            }
        }
        return false;
    }

    /** Visits the requests that wait behind {@code request}. It may omit those that also wait behind a visited one. */
    void forEachSuccessor(QueuedRequest request, Consumer<QueuedRequest> visitor) {
        for (Lock lock : request.awaitedLocks) {
            NavigableMap<Position, QueuedRequest> queue = getKeyRequests(lock);
            var _ = hasConflict(
                    lock, lock.end() == null ? queue.tailMap(getPosition(request), false) : queue, (other, awaited) -> {
                        if (!other.waitsBehind(request)) {
                            return false;
                        }
                        visitor.accept(other);
                        return blocksRestOfQueue(awaited, lock);
                    });
        }
    }

    /** Adds the requests that the end of the granted or awaited {@code lock} may have unblocked to {@code candidates}. */
    void collectUnblocked(Lock lock, Set<QueuedRequest> candidates) {
        var _ = hasConflict(lock, (request, awaited) -> {
            candidates.add(request);
            return blocksRestOfQueue(awaited, lock);
        });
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
        NavigableMap<Position, QueuedRequest> queue = getKeyRequests(lock);
        if (lock.end() != null) {
            queue.values().forEach(follow);
        } else if (!queue.isEmpty()) {
            follow.accept(queue.firstEntry().getValue());
            queue.descendingMap().values().stream()
                    .filter(other -> other.holder.memberId == memberId || other.holder.hasLocks())
                    .findFirst()
                    .ifPresent(follow);
        }
        return rank[0];
    }

    void addRequest(QueuedRequest request) {
        request.holder.queuedRequest = request;
        requests.add(request);
        for (Lock lock : request.awaitedLocks) {
            if (lock.end() == null) {
                keyRequests.put(getPosition(request), request);
                keyRequestCountsByHash[getFilterIndex(lock.keyHash())]++;
            } else {
                ranges.addLock(request.holder, lock);
            }
        }
    }

    void passWaiters(QueuedRequest request) {
        request.passesWaiters = true;
        passingRequests.add(request);
    }

    void removeRequest(QueuedRequest request) {
        for (Lock lock : request.awaitedLocks) {
            if (lock.end() == null) {
                keyRequests.remove(getPosition(request));
                keyRequestCountsByHash[getFilterIndex(lock.keyHash())]--;
            } else {
                ranges.removeLock(request.holder, lock);
            }
        }
        requests.remove(request);
        passingRequests.remove(request);
        request.holder.queuedRequest = null;
    }

    /** It visits the ranges first, and then {@code queue} in order. */
    private boolean hasConflict(
            Lock probe, NavigableMap<Position, QueuedRequest> queue, BiPredicate<QueuedRequest, Lock> predicate) {
        if (ranges.hasConflict(probe, (holder, lock) -> predicate.test(requireNonNull(holder.queuedRequest), lock))) {
            return true;
        }
        for (QueuedRequest request : queue.values()) {
            Lock lock = request.awaitedLocks.getFirst();
            if (lock.conflictsWith(probe) && predicate.test(request, lock)) {
                return true;
            }
        }
        return false;
    }

    private NavigableMap<Position, QueuedRequest> getKeyRequests(Lock probe) {
        byte[] end = probe.end();
        if (end == null
                ? keyRequestCountsByHash[getFilterIndex(probe.keyHash())] == 0
                : probe.flag() == LockFlag.INTENTION) {
            return Collections.emptyNavigableMap();
        }
        Position limit = end == null ? new Position(probe.key(), Long.MAX_VALUE, 0) : new Position(end, 0, 0);
        return keyRequests.subMap(new Position(probe.key(), 0, 0), true, limit, false);
    }

    /** Returns whether the later requests that conflict with {@code lock} also conflict with {@code awaited}. */
    private static boolean blocksRestOfQueue(Lock awaited, Lock lock) {
        return awaited.end() == null && awaited.covers(lock);
    }

    private static Position getPosition(QueuedRequest request) {
        return new Position(request.awaitedLocks.getFirst().key(), request.rank, request.arrivalNumber);
    }

    private static int getFilterIndex(int keyHash) {
        return keyHash >>> (Integer.SIZE - FILTER_BITS);
    }
}
