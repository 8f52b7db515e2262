package io.blipdb.replication.lock;

import java.util.HashSet;
import java.util.Set;

/**
 * Creates the searches of one traversal, which removes all their matches from its index. A request for a range passes some locks
 * like an upgrade, but has no category for that. It stays in the index, where the search of each of their holders would test it.
 */
final class WaiterSearches {
    private final WaitQueues queues;
    private final Set<Grant> searchedGrants = new HashSet<>();

    WaiterSearches(WaitQueues queues) {
        this.queues = queues;
    }

    boolean mayBePassedByRange(LockHolder blocker, Lock granted) {
        return QueuedRequest.isPassable(granted)
                && queues.mayHaveRange(granted.keyspaceId())
                && GrantState.WAITING.precedes(GrantState.of(blocker, granted));
    }

    /** Like {@link LockSearch#ofWaiters}, but it skips whole subtrees of the ranges that pass {@code granted}. */
    static LockSearch createFullSearch(LockHolder blocker, Lock granted) {
        GrantState state = GrantState.of(blocker, granted);
        var upgrades = new RangeUpgrades(granted.key());
        return LockSearch.ofWaiters(blocker, granted)
                .filterSubtrees(tree -> state.precedes(tree.entry.getRequest().getFirstPassedState())
                        || upgrades.mayHaveOtherRequest(tree));
    }

    /** Like {@link LockSearch#ofWaiters}, but it may omit the matches of earlier searches. */
    LockSearch createSearch(LockHolder blocker, Lock granted) {
        LockSearch search = LockSearch.ofWaiters(blocker, granted);
        if (!mayBePassedByRange(blocker, granted)) {
            return search;
        }
        return searchedGrants.add(new Grant(granted.withEscrow(null), GrantState.of(blocker, granted)))
                ? createFullSearch(blocker, granted).cacheMismatches()
                : search.filterCategories(sample -> sample.lock.awaitsEscrow());
    }
}
