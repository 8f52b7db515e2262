package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches who waits for whom. It follows the edges backwards and in queue order, so every node finds the same path. */
record WaitForGraph(WaitQueues queues) {
    /** @param isSoft whether {@code waiter} is only queued behind {@code blocker}, and so could pass it */
    record Edge(QueuedRequest waiter, LockHolder blocker, boolean isSoft) {}

    /** Returns a cycle through {@code start}, beginning with its own edge, or no edges. */
    List<Edge> findCycle(QueuedRequest start) {
        List<Edge> path = findPath(start.holder, waiter -> findEdge(start, waiter) != null);
        if (!path.isEmpty()) {
            path.addFirst(requireNonNull(findEdge(start, path.getFirst().waiter())));
        }
        return path;
    }

    /** Returns whether {@code waiter} waits for {@code holder}, directly or through others. */
    boolean waitsFor(QueuedRequest waiter, LockHolder holder) {
        return !findPath(holder, waiter::equals).isEmpty();
    }

    /** Returns a shortest path to {@code target} from a request that matches {@code isSource}, or no edges. */
    private List<Edge> findPath(LockHolder target, Predicate<QueuedRequest> isSource) {
        Map<LockHolder, Edge> edgesByWaiter = new HashMap<>();
        Deque<LockHolder> pending = new ArrayDeque<>(List.of(target));
        List<Edge> path = new ArrayList<>();
        while (!pending.isEmpty()) {
            for (Edge edge : listIncomingEdges(pending.remove()).values()) {
                LockHolder waiter = edge.waiter().holder;
                if (waiter.equals(target) || edgesByWaiter.putIfAbsent(waiter, edge) != null) {
                    continue;
                }
                if (isSource.test(edge.waiter())) {
                    for (Edge step = edge; step != null; step = edgesByWaiter.get(step.blocker())) {
                        path.add(step);
                    }
                    return path;
                }
                pending.add(waiter);
            }
        }
        return path;
    }

    private NavigableMap<QueuedRequest, Edge> listIncomingEdges(LockHolder blocker) {
        NavigableMap<QueuedRequest, Edge> edges = new TreeMap<>(QueuedRequest.QUEUE_ORDER);
        for (int index = 0; index < blocker.getLockCount(); index++) {
            if (queues.mayHaveRequest(blocker, index)) {
                Lock granted = blocker.getLock(index);
                queues.forEachConflict(granted, waiter -> {
                    if (waiter.waitsForGrant(blocker, granted)) {
                        edges.put(waiter, new Edge(waiter, blocker, false));
                    }
                });
            }
        }
        QueuedRequest request = blocker.queuedRequest;
        if (request != null) {
            queues.forEachSuccessor(request, waiter -> edges.putIfAbsent(waiter, new Edge(waiter, blocker, true)));
        }
        return edges;
    }

    private static @Nullable Edge findEdge(QueuedRequest waiter, QueuedRequest other) {
        LockHolder blocker = other.holder;
        if (blocker.findLock(lock -> waiter.conflictsWith(lock) && waiter.waitsForGrant(blocker, lock)) != null) {
            return new Edge(waiter, blocker, false);
        }
        return waiter.waitsBehind(other) && other.awaitedLocks.stream().anyMatch(waiter::conflictsWith)
                ? new Edge(waiter, blocker, true)
                : null;
    }
}
