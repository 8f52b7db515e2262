package io.blipdb.replication.lock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits, step by step and once each, the requests that wait for one holder, directly or through others. It begins with those
 * that do so whatever the holder requests. They remain valid while the holder only gains locks, so all keys of a request share them.
 */
final class DependentSearch {
    private final WaitQueues queues;
    private final LockHolder target;
    private final WaiterSearches waiterSearches;
    private final Deque<LockHolder> pendingBlockers = new ArrayDeque<>();
    private final Deque<LockSearch> pendingSearches = new ArrayDeque<>();

    /** The target's locks whose waiters depend on its request. */
    private final List<Lock> conditionalLocks = new ArrayList<>();

    private LockIndex unvisited;
    private LockIndex visited = LockIndex.EMPTY;
    private int targetLockIndex;
    private int blockerLockIndex;

    DependentSearch(WaitQueues queues, LockHolder target) {
        this.queues = queues;
        this.target = target;
        this.waiterSearches = new WaiterSearches(queues);
        QueuedRequest request = target.queuedRequest;
        this.unvisited = request == null ? queues.getIndex() : queues.getIndex().withoutRequest(request);
    }

    /** Returns whether all requests of other holders that match {@code search} wait for {@code target}. */
    static boolean visitsAll(WaitQueues queues, LockHolder target, LockSearch search) {
        var unconditional = new DependentSearch(queues, target);
        return unconditional.tryVisitAll(search)
                || unconditional.createConditionalSearch().tryVisitAll(search);
    }

    private boolean tryVisitAll(LockSearch search) {
        while (!isFinished()) {
            if (takeStep() != null && !unvisited.hasMatch(search)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a search of the remaining requests, which wait only for the target's current request. This one must be finished. */
    DependentSearch createConditionalSearch() {
        var search = new DependentSearch(this);
        conditionalLocks.forEach(lock -> search.pendingSearches.add(
                WaiterSearches.createFullSearch(target, lock).cacheMismatches()));
        search.addSuccessorSearches(target);
        return search;
    }

    private DependentSearch(DependentSearch finished) {
        this.queues = finished.queues;
        this.target = finished.target;
        this.waiterSearches = new WaiterSearches(queues);
        this.unvisited = finished.unvisited;
        this.targetLockIndex = finished.targetLockIndex;
    }

    LockIndex getVisited() {
        return visited;
    }

    boolean isFinished() {
        return pendingSearches.isEmpty() && targetLockIndex == target.getLockCount() && pendingBlockers.isEmpty();
    }

    /** Returns the request that this step has reached, or null. */
    @Nullable
    QueuedRequest takeStep() {
        if (!pendingSearches.isEmpty()) {
            return visitMatch();
        }
        if (targetLockIndex < target.getLockCount()) {
            if (queues.mayHaveRequest(target, targetLockIndex)) {
                addTargetSearch(target.getLock(targetLockIndex));
            }
            targetLockIndex++;
            return null;
        }
        LockHolder blocker = pendingBlockers.element();
        if (blockerLockIndex == blocker.getLockCount()) {
            addSuccessorSearches(pendingBlockers.remove());
            blockerLockIndex = 0;
        } else if (queues.mayHaveRequest(blocker, blockerLockIndex++)) {
            pendingSearches.add(waiterSearches.createSearch(blocker, blocker.getLock(blockerLockIndex - 1)));
        }
        return null;
    }

    private @Nullable QueuedRequest visitMatch() {
        IndexedLock match = unvisited.findAny(pendingSearches.element());
        if (match == null) {
            pendingSearches.remove();
            return null;
        }
        QueuedRequest request = match.getRequest();
        unvisited = unvisited.withoutRequest(request);
        visited = visited.withRequest(request);
        pendingBlockers.add(request.holder);
        return request;
    }

    private void addTargetSearch(Lock lock) {
        LockSearch search = LockSearch.ofConflicts(lock);
        if (QueuedRequest.isPassable(lock)) {
            if (!unvisited.hasMatch(search)) {
                return;
            }
            conditionalLocks.add(lock);
            search.filterCategories(sample -> !sample.isUpgrade())
                    .filterEntries(entry -> !entry.getRequest().upgradesKey(lock.key()))
                    .filterSubtrees(new RangeUpgrades(lock.key())::mayHaveOtherRequest)
                    .cacheMismatches();
        }
        pendingSearches.add(search);
    }

    private void addSuccessorSearches(LockHolder blocker) {
        QueuedRequest request = blocker.queuedRequest;
        if (request != null) {
            request.awaitedLocks.forEach(lock -> pendingSearches.add(LockSearch.ofSuccessors(request, lock)));
        }
    }
}
