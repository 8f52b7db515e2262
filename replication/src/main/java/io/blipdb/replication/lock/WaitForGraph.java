package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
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
    private final Map<QueuedRequest, QueuedRequest> blockersByWaiter = new HashMap<>();
    private final Queue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparing(Waiter::request, QueuedRequest.QUEUE_ORDER));
    private LockIndex unvisited;

    private WaitForGraph(WaitQueues queues, QueuedRequest start) {
        this.queues = queues;
        this.start = start;
        this.unvisited = queues.getIndex().withoutRequest(start);
    }

    /** Returns a cycle through {@code start}, beginning with its own edge, or no edges. */
    static List<Edge> findCycle(WaitQueues queues, QueuedRequest start) {
        return new WaitForGraph(queues, start).searchCycle();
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

    private List<Edge> searchCycle() {
        Deque<QueuedRequest> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            QueuedRequest blocker = pending.remove();
            addWaiters(blocker);
            for (Waiter waiter = waiters.poll(); waiter != null; waiter = waiters.poll()) {
                QueuedRequest request = waiter.request();
                boolean isNew = !request.equals(start) && blockersByWaiter.putIfAbsent(request, blocker) == null;
                if (isNew && findEdge(start, request) != null) {
                    return listEdges(request);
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
        }
        return List.of();
    }

    private void addWaiters(QueuedRequest blocker) {
        for (Lock lock : blocker.awaitedLocks) {
            // The requests behind one that covers the key are reached through that one.
            QueuedRequest covering = queues.getIndex()
                    .findFirst(LockSearch.ofSuccessors(blocker, lock)
                            .filterCategories(sample -> sample.isKeyLock() && sample.lock.mayCover(lock))
                            .filterEntries(entry -> entry.lock.covers(lock)));
            if (covering != null) {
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
                addFirstMatch(LockSearch.ofWaiters(holder, holder.getLock(index)));
            }
        }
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
