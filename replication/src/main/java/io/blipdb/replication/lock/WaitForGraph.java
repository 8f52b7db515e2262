package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a shortest cycle of waits. It follows the edges backwards and in queue order, so every node finds the same one. A request
 * leaves its copy of the index when it is reached, so no queue is traversed twice.
 */
final class WaitForGraph {
    /** @param isSoft whether {@code waiter} is only queued behind {@code blocker}, and so could pass it */
    record Edge(QueuedRequest waiter, LockHolder blocker, boolean isSoft) {}

    /** A request that waits for the current blocker. {@code remainingWaiters}, unless null, selects later ones. */
    private record Waiter(QueuedRequest request, @Nullable LockSearch remainingWaiters) {}

    private final WaitQueues queues;
    private final QueuedRequest start;
    private final WaiterSearches waiterSearches;
    private final Map<QueuedRequest, QueuedRequest> blockersByWaiter = new HashMap<>();
    private final Queue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparing(Waiter::request, QueuedRequest.QUEUE_ORDER));
    private final Deque<QueuedRequest> pending = new ArrayDeque<>();
    private final Set<QueuedRequest> coveringRequests = new HashSet<>();
    private LockIndex unvisited;
    private QueuedRequest currentBlocker;
    private @Nullable QueuedRequest lastMatch;

    WaitForGraph(WaitQueues queues, QueuedRequest start) {
        this.queues = queues;
        this.start = start;
        this.waiterSearches = new WaiterSearches(queues);
        this.unvisited = queues.getIndex().withoutRequest(start);
        this.currentBlocker = start;
        pending.add(start);
    }

    /** Returns the edge from {@code waiter} to the holder of {@code other}, or null. */
    static @Nullable Edge findEdge(QueuedRequest waiter, QueuedRequest other) {
        LockHolder blocker = other.holder;
        if (blocker.findLock(lock -> waiter.conflictsWith(lock) && waiter.waitsForGrant(blocker, lock)) != null) {
            return new Edge(waiter, blocker, false);
        }
        return waiter.waitsBehind(other) && other.awaitedLocks.stream().anyMatch(waiter::conflictsWith)
                ? new Edge(waiter, blocker, true)
                : null;
    }

    /** Returns a cycle through the start, beginning with its own edge, or no edges. A further call needs {@link #canResumeAfter}. */
    List<Edge> findNextCycle() {
        if (lastMatch != null) {
            blockersByWaiter.remove(lastMatch);
            unvisited = unvisited.withRequest(lastMatch);
        }
        lastMatch = visitWaiters();
        while (lastMatch == null && !pending.isEmpty()) {
            currentBlocker = pending.remove();
            addWaiters(currentBlocker);
            lastMatch = visitWaiters();
        }
        return lastMatch == null ? List.of() : listEdges(lastMatch);
    }

    /**
     * Returns whether the first soft edge of {@code cycle} is that of the request which was reached last, and no other request is
     * reached through that one. Once it has passed its queue, a new search would repeat all earlier steps of this one.
     */
    boolean canResumeAfter(List<Edge> cycle) {
        return !cycle.isEmpty()
                && !cycle.getFirst().isSoft()
                && cycle.get(1).isSoft()
                && !coveringRequests.contains(cycle.get(1).waiter());
    }

    /** Returns the next waiter of the current blocker for which the start waits, or null. */
    private @Nullable QueuedRequest visitWaiters() {
        for (Waiter waiter = waiters.poll(); waiter != null; waiter = waiters.poll()) {
            QueuedRequest request = waiter.request();
            boolean isNew = !request.equals(start) && blockersByWaiter.putIfAbsent(request, currentBlocker) == null;
            if (isNew && findEdge(start, request) != null) {
                return request;
            }
            if (isNew) {
                pending.add(request);
            }
            LockSearch search = waiter.remainingWaiters();
            if (search != null && isNew) {
                unvisited = unvisited.withoutRequest(request);
                addFirstMatch(search);
            } else if (search != null) {
                // Each of the blocker's locks would otherwise find every request that waits for all of them.
                addAllMatches(search);
            }
        }
        return null;
    }

    private void addWaiters(QueuedRequest blocker) {
        for (Lock lock : blocker.awaitedLocks) {
            // The requests behind one that covers the key are reached through that one.
            QueuedRequest covering = queues.getIndex()
                    .findFirst(LockSearch.ofSuccessors(blocker, lock)
                            .filterCategories(sample -> sample.isKeyLock() && sample.lock.mayCover(lock))
                            .filterEntries(entry -> entry.lock.covers(lock)));
            if (covering != null) {
                coveringRequests.add(covering);
                addWaiter(covering);
            }
            addAllMatches(LockSearch.ofSuccessors(blocker, lock)
                    .filterCategories(IndexedLock::isKeyLock)
                    .endBefore(covering));
            addAllMatches(LockSearch.ofSuccessors(blocker, lock).filterCategories(sample -> !sample.isKeyLock()));
        }
        LockHolder holder = blocker.holder;
        for (int index = 0; index < holder.getLockCount(); index++) {
            if (queues.mayHaveRequest(holder, index)) {
                addWaitersOfLock(holder, holder.getLock(index));
            }
        }
    }

    private void addWaitersOfLock(LockHolder holder, Lock lock) {
        LockSearch search = LockSearch.ofWaiters(holder, lock);
        if (waiterSearches.mayBePassedByRange(holder, lock)) {
            // Each search for the first match would test the passing ranges again.
            addAllMatches(waiterSearches.createSearch(holder, lock).filterCategories(sample -> !sample.isKeyLock()));
            search.filterCategories(IndexedLock::isKeyLock);
        }
        addFirstMatch(search);
    }

    private void addFirstMatch(LockSearch search) {
        QueuedRequest first = unvisited.findFirst(search);
        if (first != null) {
            waiters.add(new Waiter(first, search));
        }
    }

    private void addAllMatches(LockSearch search) {
        for (IndexedLock match = unvisited.findAny(search); match != null; match = unvisited.findAny(search)) {
            addWaiter(match.getRequest());
        }
    }

    private void addWaiter(QueuedRequest request) {
        unvisited = unvisited.withoutRequest(request);
        waiters.add(new Waiter(request, null));
    }

    private List<Edge> listEdges(QueuedRequest firstBlocker) {
        List<Edge> edges = new ArrayList<>(List.of(requireNonNull(findEdge(start, firstBlocker))));
        for (QueuedRequest waiter = firstBlocker; !waiter.equals(start); ) {
            QueuedRequest blocker = requireNonNull(blockersByWaiter.get(waiter));
            edges.add(requireNonNull(findEdge(waiter, blocker)));
            waiter = blocker;
        }
        return edges;
    }
}
