package io.blipdb.replication.lock;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the current change may have unblocked. Every other request watches one lock or request that blocks it, and
 * becomes a candidate when that ends. Which one it watches differs between nodes, and affects no grant.
 */
final class GrantCandidates {
    private final NavigableSet<QueuedRequest> candidates = new TreeSet<>(QueuedRequest.QUEUE_ORDER);

    /** Removes and returns the first candidate in queue order. */
    @Nullable
    QueuedRequest pollFirst() {
        return candidates.pollFirst();
    }

    void addRequest(QueuedRequest request) {
        endWatch(request);
        candidates.add(request);
    }

    /** Follows the end of {@code request}. */
    void removeRequest(QueuedRequest request) {
        endWatch(request);
        candidates.remove(request);
        addWatchers(request.watchers);
    }

    void watchPredecessor(QueuedRequest request, QueuedRequest predecessor) {
        predecessor.watchers = beginWatch(request, predecessor.watchers);
    }

    void watchLock(QueuedRequest request, LockHolder blocker, Lock lock) {
        if (QueuedRequest.isPassable(lock)) {
            blocker.passableLockWatchers = beginWatch(request, blocker.passableLockWatchers);
        } else {
            blocker.lockWatchers = beginWatch(request, blocker.lockWatchers);
        }
    }

    /** Follows the release of any locks of {@code holder}. */
    void handleRelease(LockHolder holder) {
        addWatchers(holder.lockWatchers);
        addWatchers(holder.passableLockWatchers);
        holder.lockWatchers = null;
        holder.passableLockWatchers = null;
    }

    /** Upgrades may pass the locks of a holder that waits; see {@link QueuedRequest#waitsForGrant}. */
    void handleWait(LockHolder holder) {
        addWatchers(holder.passableLockWatchers);
        holder.passableLockWatchers = null;
    }

    private void addWatchers(@Nullable Set<QueuedRequest> watchers) {
        if (watchers != null) {
            for (QueuedRequest watcher : watchers) {
                watcher.containingWatchers = null;
                candidates.add(watcher);
            }
        }
    }

    private static Set<QueuedRequest> beginWatch(QueuedRequest request, @Nullable Set<QueuedRequest> watchers) {
        Set<QueuedRequest> extended = watchers != null ? watchers : HashSet.newHashSet(1);
        extended.add(request);
        request.containingWatchers = extended;
        return extended;
    }

    private static void endWatch(QueuedRequest request) {
        if (request.containingWatchers != null) {
            request.containingWatchers.remove(request);
            request.containingWatchers = null;
        }
    }
}
