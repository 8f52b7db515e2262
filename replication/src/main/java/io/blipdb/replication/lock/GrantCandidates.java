package io.blipdb.replication.lock;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the current change may have unblocked. Every other request watches one lock or request that blocks it, and
 * becomes a candidate when that ends, or follows the leader of a {@link WatchGroup}. Which one it watches differs between nodes, and affects no grant.
 */
final class GrantCandidates {
    private final NavigableSet<QueuedRequest> candidates = new TreeSet<>(QueuedRequest.QUEUE_ORDER);

    /** The leaders that have begun to watch a lock in the current change. */
    private Map<WatchGroup.Id, QueuedRequest> leadersByGroupId = new HashMap<>();

    /** Removes and returns the first candidate in queue order. */
    @Nullable
    QueuedRequest pollFirst() {
        if (candidates.isEmpty() && !leadersByGroupId.isEmpty()) {
            // Clearing would take as long as the map has ever been large.
            leadersByGroupId = new HashMap<>();
        }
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
        promoteFollower(request);
    }

    void watchPredecessor(QueuedRequest request, QueuedRequest predecessor) {
        promoteFollower(request);
        predecessor.watchers = beginWatch(request, predecessor.watchers);
    }

    /** {@code lock} of {@code blocker} blocks the lock {@code awaited} of {@code request}. */
    void watchLock(QueuedRequest request, Lock awaited, LockHolder blocker, Lock lock) {
        boolean blocksAll =
                !awaited.awaitsEscrow() && GrantState.of(blocker, lock).precedes(GrantState.PASSABLE);
        WatchGroup group = request.ledGroup;
        if (group != null && blocksAll && !group.followers.isEmpty() && group.conflictsWith(lock)) {
            QueuedRequest ownRequest = blocker.queuedRequest;
            if (ownRequest != null && group.followers.contains(ownRequest)) {
                addRequest(ownRequest);
            }
        } else {
            promoteFollower(request);
            group = blocksAll ? new WatchGroup(WatchGroup.Id.of(awaited, lock), awaited) : null;
        }
        if (group != null
                && tryFollowLeader(
                        request,
                        group,
                        QueuedRequest.isPassable(lock) ? blocker.passableLockWatchers : blocker.lockWatchers)) {
            return;
        }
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

    /**
     * Merges {@code request} and its {@code group} into that of an earlier leader among {@code watchers}. If there is none, it makes
     * {@code request} the leader, and returns false.
     */
    private boolean tryFollowLeader(QueuedRequest request, WatchGroup group, @Nullable Set<QueuedRequest> watchers) {
        QueuedRequest leader = leadersByGroupId.get(group.id);
        WatchGroup other = leader == null ? null : leader.ledGroup;
        if (leader == null
                || other == null
                || !other.id.equals(group.id)
                || watchers == null
                || !watchers.contains(leader)
                || !QueuedRequest.precedes(leader, request)) {
            request.ledGroup = group;
            leadersByGroupId.put(group.id, request);
            return false;
        }
        boolean isLarger = group.followers.size() > other.followers.size();
        WatchGroup merged = isLarger ? group : other;
        for (QueuedRequest follower : (isLarger ? other : group).followers) {
            var _ = beginWatch(follower, merged.followers);
        }
        var _ = beginWatch(request, merged.followers);
        request.ledGroup = null;
        leader.ledGroup = merged;
        return true;
    }

    /** Makes the first follower of {@code request}, if it has one, a candidate and the leader of the others. */
    private void promoteFollower(QueuedRequest request) {
        WatchGroup group = request.ledGroup;
        request.ledGroup = null;
        if (group != null && !group.followers.isEmpty()) {
            QueuedRequest follower = group.followers.first();
            addRequest(follower);
            follower.ledGroup = group;
        }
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
