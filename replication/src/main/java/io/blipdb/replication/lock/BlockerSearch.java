package io.blipdb.replication.lock;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the waits of a request forwards, to rule out a cycle. All requests for equal keys count as one, so a long queue is one
 * step. For that it overestimates: it ignores escrows, the requests that are passed, and the locks that other requests than the start pass.
 */
final class BlockerSearch {
    /** An awaited lock, which waits behind the requests before {@code position}, or behind none if that is null. */
    private record Wait(Lock lock, @Nullable QueuedRequest position, boolean isStart) {}

    private final GrantedLocks granted;
    private final LockIndex requests;
    private final QueuedRequest start;
    private final Deque<Wait> pendingWaits = new ArrayDeque<>();
    private final Set<LockHolder> visitedHolders = new HashSet<>();
    private final Map<Lock, QueuedRequest> positionsByLock = new HashMap<>();
    private long remainingStepCount;

    private BlockerSearch(LockRules rules, QueuedRequest start, long maxStepCount) {
        this.granted = rules.granted();
        this.requests = rules.queues().getIndex();
        this.start = start;
        this.remainingStepCount = maxStepCount;
    }

    /** Returns true only if no cycle leads through {@code start}, and {@code maxStepCount} steps show that. */
    static boolean excludesCycle(LockRules rules, QueuedRequest start, long maxStepCount) {
        var search = new BlockerSearch(rules, start, maxStepCount);
        search.addRequest(start);
        while (!search.pendingWaits.isEmpty()) {
            Wait wait = search.pendingWaits.remove();
            if (!search.tryAddHolders(wait) || !search.tryAddPredecessors(wait)) {
                return false;
            }
        }
        return true;
    }

    private void addRequest(QueuedRequest request) {
        for (Lock lock : request.awaitedLocks) {
            pendingWaits.add(new Wait(omitEscrow(lock), request.passesWaiters ? null : request, request.equals(start)));
        }
    }

    private boolean tryAddHolders(Wait wait) {
        granted.prepareSearch(wait.lock());
        LockPredicate endsSearch = (holder, _) -> !tryAddHolder(holder);
        return wait.isStart()
                ? !granted.hasBlockingLock(start, wait.lock(), GrantState.WAITING, endsSearch)
                : !granted.hasConflict(wait.lock(), endsSearch);
    }

    /** Returns false at the holder of the start, or after the last step. */
    private boolean tryAddHolder(LockHolder holder) {
        if (holder.queuedRequest != null && visitedHolders.add(holder)) {
            addRequest(holder.queuedRequest);
        }
        return !holder.equals(start.holder) && --remainingStepCount >= 0;
    }

    private boolean tryAddPredecessors(Wait wait) {
        QueuedRequest position = wait.position();
        if (position == null) {
            return true;
        }
        if (QueuedRequest.precedes(start, position)
                && start.awaitedLocks.stream().anyMatch(lock -> omitEscrow(lock).conflictsWith(wait.lock()))) {
            return false;
        }
        for (int treeIndex = 0; treeIndex < requests.getTreeCount(); treeIndex++) {
            LockTree tree = requests.getTree(treeIndex);
            if (tree.entry.lock.mayConflictWithoutEscrows(wait.lock())
                    && !tryAddPredecessors(
                            tree, LockSearch.ofOverlaps(wait.lock()).endBefore(position), position)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddPredecessors(LockTree tree, LockSearch search, QueuedRequest position) {
        if (tree.entry.awaitsSeveralLocks()) {
            // Each of these also waits for other tables or rows.
            return search.filterEntries(entry -> !tryAddHolder(entry.holder)).findAny(tree) == null;
        }
        for (IndexedLock match = search.findGreatest(tree, null);
                match != null;
                match = search.findGreatest(tree, match.lock)) {
            if (--remainingStepCount < 0) {
                return false;
            }
            Lock lock = omitEscrow(match.lock);
            QueuedRequest visitedPosition = positionsByLock.get(lock);
            if (visitedPosition == null || QueuedRequest.precedes(visitedPosition, position)) {
                positionsByLock.put(lock, position);
                pendingWaits.add(new Wait(lock, position, false));
            }
        }
        return true;
    }

    private static Lock omitEscrow(Lock lock) {
        return lock.escrow() == null ? lock : lock.withEscrow(null);
    }
}
