package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the requests that break any number of cycles together. Each method computes a constant number of {@link WaitClosure}s,
 * changes nothing, and has the same result on all nodes.
 */
record BulkCycleSearch(WaitQueues queues) {
    /** @param waiter the request that waits for {@code request} in its cycle */
    record Victim(QueuedRequest request, QueuedRequest waiter) {}

    /**
     * Returns the victims of the unavoidable cycles through {@code start} whose lowest {@link VictimClass} is {@code victimClass}.
     * Each has a cycle without the others. The cycles of the higher classes must be broken already.
     *
     * @param isAmongStatements whether to consider only cycles of single statements
     */
    List<Victim> findVictims(QueuedRequest start, VictimClass victimClass, boolean isAmongStatements) {
        Predicate<QueuedRequest> isIncluded = request -> VictimClass.of(request).compareTo(victimClass) >= 0
                && (!isAmongStatements || request.holder.identity.isSingleStatement());
        if (!isIncluded.test(start)) {
            return List.of();
        }
        List<QueuedRequest> dependents =
                findDependents(start, isIncluded).stream().filter(isIncluded).toList();
        Predicate<QueuedRequest> isCandidate = request -> VictimClass.of(request) == victimClass;
        if (dependents.size() == 1 || dependents.stream().noneMatch(isCandidate)) {
            return List.of();
        }
        var closure = new WaitClosure(queues, dependents, WaitScope.UNAVOIDABLE);
        if (isCandidate.test(start)) {
            Set<QueuedRequest> directWaiters = findDependents(start, _ -> false);
            return closure.visitBlockers(start, _ -> true).keySet().stream()
                    .filter(request -> !request.equals(start) && directWaiters.contains(request))
                    .limit(1)
                    .map(waiter -> new Victim(start, waiter))
                    .toList();
        }
        Map<QueuedRequest, QueuedRequest> waitersByBlocker = closure.visitBlockers(start, isCandidate.negate());
        Predicate<QueuedRequest> isFirstCandidate = isCandidate.and(waitersByBlocker::containsKey);
        Set<QueuedRequest> nearestDependents = findDependents(start, isIncluded.and(isFirstCandidate.negate()));
        return waitersByBlocker.entrySet().stream()
                .map(entry -> new Victim(entry.getKey(), entry.getValue()))
                .filter(victim -> isCandidate.test(victim.request()) && nearestDependents.contains(victim.request()))
                .toList();
    }

    /**
     * Returns the requests that have to pass their queues, so that only cycles of waits for granted locks remain.
     *
     * <p>In queue order, each request forms a group with the ungrouped ones for whose locks it waits, directly or not. A wait for a
     * lock thus never leads to a later group. A request passes unless all its predecessors are in earlier groups, so each remaining
     * wait in a queue leads to an earlier group, and is in no cycle.
     *
     * @param roots every cycle has one of them
     */
    List<QueuedRequest> findQueuePassers(Collection<QueuedRequest> roots) {
        List<QueuedRequest> requests = listCycleMembers(roots, WaitScope.ALL);
        var closure = new WaitClosure(queues, requests, WaitScope.GRANTED);
        LockIndex ungrouped = WaitClosure.createIndex(requests);
        List<QueuedRequest> passers = new ArrayList<>();
        for (QueuedRequest first : requests) {
            Set<QueuedRequest> group = closure.visitBlockers(first, _ -> true).keySet();
            for (QueuedRequest request : group) {
                if (request.waitsBehindAny(ungrouped)) {
                    passers.add(request);
                }
            }
            for (QueuedRequest request : group) {
                ungrouped = ungrouped.withoutRequest(request);
            }
        }
        return passers;
    }

    /** Returns the upgrades that wait for a {@link GrantState#PASSABLE} lock in a cycle through {@code roots}. A range may contain an upgrade. */
    List<QueuedRequest> findLockPassers(Collection<QueuedRequest> roots) {
        List<QueuedRequest> requests = listCycleMembers(roots, WaitScope.GRANTED);
        LockIndex passableLocks = LockIndex.of(requests.stream()
                .flatMap(request -> request.holder.getLocks().stream()
                        .filter(lock -> GrantState.of(request, lock) == GrantState.PASSABLE)
                        .map(lock -> new IndexedLock(request.holder, lock, null)))
                .toList());
        return requests.stream()
                .filter(request -> request.awaitedLocks.stream()
                        .anyMatch(lock -> (request.isUpgrade || lock.end() != null)
                                && passableLocks.hasMatch(LockSearch.ofConflicts(lock))))
                .toList();
    }

    /** Returns {@code roots} and the requests on the paths from a root to a root, in queue order. */
    private List<QueuedRequest> listCycleMembers(Collection<QueuedRequest> roots, WaitScope scope) {
        var closure = new WaitClosure(queues, WaitClosure.findDependents(queues, roots, scope, _ -> true), scope);
        return roots.stream()
                .flatMap(root -> closure.visitBlockers(root, _ -> true).keySet().stream())
                .sorted(QueuedRequest.QUEUE_ORDER)
                .toList();
    }

    private Set<QueuedRequest> findDependents(QueuedRequest start, Predicate<QueuedRequest> isExpanded) {
        return WaitClosure.findDependents(queues, List.of(start), WaitScope.UNAVOIDABLE, isExpanded);
    }
}
