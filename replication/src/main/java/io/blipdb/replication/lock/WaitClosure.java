package io.blipdb.replication.lock;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Computes transitive closures in the wait-for graph. Whatever a search reaches leaves its copy of the index, so the work is linear
 * in the requests and their locks, times a logarithm, although the number of edges can be quadratic.
 */
final class WaitClosure {
    private final WaitScope scope;
    private final ListMultimap<Grant, QueuedRequest> requestsByGrant = ArrayListMultimap.create();
    private final Set<QueuedRequest> visited = new HashSet<>();
    private LockIndex unvisitedGrants;
    private LockIndex unvisitedRequests;

    /** Prepares searches for blockers among {@code requests}. */
    WaitClosure(WaitQueues queues, Collection<QueuedRequest> requests, WaitScope scope) {
        this.scope = scope;
        List<IndexedLock> entries = new ArrayList<>();
        for (QueuedRequest request : requests) {
            for (Grant grant : listGrants(queues, request.holder)) {
                if (!requestsByGrant.containsKey(grant)) {
                    entries.add(new IndexedLock(request.holder, grant.lock(), null));
                }
                requestsByGrant.put(grant, request);
            }
        }
        this.unvisitedGrants = LockIndex.of(entries);
        this.unvisitedRequests = scope == WaitScope.ALL ? createIndex(requests) : LockIndex.EMPTY;
    }

    static LockIndex createIndex(Collection<QueuedRequest> requests) {
        return LockIndex.of(requests.stream()
                .flatMap(request -> request.indexedLocks.stream())
                .toList());
    }

    /** Returns {@code roots} and the requests that wait for them, directly or through requests that match {@code isExpanded}. */
    static Set<QueuedRequest> findDependents(
            WaitQueues queues, Collection<QueuedRequest> roots, WaitScope scope, Predicate<QueuedRequest> isExpanded) {
        Set<QueuedRequest> dependents = new HashSet<>(roots);
        Set<Grant> visitedGrants = new HashSet<>();
        LockIndex unvisited = queues.getIndex();
        for (QueuedRequest root : roots) {
            unvisited = unvisited.withoutRequest(root);
        }
        for (Deque<QueuedRequest> pending = new ArrayDeque<>(roots); !pending.isEmpty(); ) {
            QueuedRequest blocker = pending.remove();
            List<LockSearch> searches = new ArrayList<>();
            for (Grant grant : listGrants(queues, blocker.holder)) {
                if (visitedGrants.add(grant)) {
                    searches.add(LockSearch.ofConflicts(grant.lock())
                            .filterCategories(sample -> isRelevant(grant.lock(), sample.lock))
                            .filterEntries(entry -> scope.includesWait(
                                    entry.getRequest(),
                                    grant.state(),
                                    grant.lock().key()))
                            .cacheMismatches());
                }
            }
            if (scope == WaitScope.ALL) {
                blocker.awaitedLocks.forEach(lock -> searches.add(LockSearch.ofSuccessors(blocker, lock)));
            }
            for (LockSearch search : searches) {
                for (IndexedLock match; (match = unvisited.findAny(search)) != null; ) {
                    QueuedRequest waiter = match.getRequest();
                    unvisited = unvisited.withoutRequest(waiter);
                    dependents.add(waiter);
                    if (isExpanded.test(waiter)) {
                        pending.add(waiter);
                    }
                }
            }
        }
        return dependents;
    }

    /**
     * Visits {@code root} and the requests for which it waits, directly or through requests that match {@code isExpanded}. It omits
     * those that an earlier call has visited.
     *
     * @return the waiter through which each request was reached, and {@code root} for itself, in the same order on all nodes
     */
    Map<QueuedRequest, QueuedRequest> visitBlockers(QueuedRequest root, Predicate<QueuedRequest> isExpanded) {
        Map<QueuedRequest, QueuedRequest> waitersByBlocker = new LinkedHashMap<>();
        if (!visited.add(root)) {
            return waitersByBlocker;
        }
        waitersByBlocker.put(root, root);
        for (Deque<QueuedRequest> pending = new ArrayDeque<>(List.of(root)); !pending.isEmpty(); ) {
            QueuedRequest waiter = pending.remove();
            for (QueuedRequest blocker : removeBlockers(waiter)) {
                if (visited.add(blocker)) {
                    waitersByBlocker.put(blocker, waiter);
                    if (isExpanded.test(blocker)) {
                        pending.add(blocker);
                    }
                }
            }
        }
        return waitersByBlocker;
    }

    /** Removes what {@code waiter} waits for from the indexes, and returns its requests in queue order. */
    private List<QueuedRequest> removeBlockers(QueuedRequest waiter) {
        List<QueuedRequest> blockers = new ArrayList<>();
        for (Lock awaited : waiter.awaitedLocks) {
            LockSearch grants = LockSearch.ofConflicts(awaited)
                    .filterCategories(sample -> isRelevant(sample.lock, awaited))
                    .filterEntries(entry ->
                            scope.includesWait(waiter, GrantState.of(entry.holder, entry.lock), entry.lock.key()))
                    .cacheMismatches();
            for (IndexedLock match; (match = unvisitedGrants.findAny(grants)) != null; ) {
                unvisitedGrants = unvisitedGrants.withoutEntry(match);
                blockers.addAll(requestsByGrant.get(new Grant(match.lock, GrantState.of(match.holder, match.lock))));
            }
            LockSearch predecessors = LockSearch.ofConflicts(awaited).endBefore(waiter);
            for (IndexedLock match;
                    !waiter.passesWaiters && (match = unvisitedRequests.findAny(predecessors)) != null; ) {
                unvisitedRequests = unvisitedRequests.withoutRequest(match.getRequest());
                blockers.add(match.getRequest());
            }
        }
        blockers.sort(QueuedRequest.QUEUE_ORDER);
        return blockers;
    }

    /** Only the waits for an escrow concern the grant that has it. The result depends only on the categories of the locks. */
    private static boolean isRelevant(Lock granted, Lock awaited) {
        return granted.escrow() == null || awaited.awaitsEscrow();
    }

    /** Omits most of the grants that nobody awaits. A reservation is two grants: its lock with the escrow, and without. */
    private static List<Grant> listGrants(WaitQueues queues, LockHolder holder) {
        List<Grant> grants = new ArrayList<>();
        for (int index = 0; index < holder.getLockCount(); index++) {
            if (queues.mayHaveRequest(holder, index)) {
                Lock lock = holder.getLock(index);
                GrantState state = GrantState.of(holder, lock);
                grants.add(new Grant(lock, state));
                if (lock.escrow() != null) {
                    grants.add(new Grant(lock.withEscrow(null), state));
                }
            }
        }
        return grants;
    }
}
