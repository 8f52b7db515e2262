package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a request that cannot wait has to skip a row. Preemptible locks do not count, nor do table locks, nor the requests
 * that wait for one and so have yet to reach their rows. A scan that awaits its range counts only up to the first lock that blocks
 * it, where InnoDB would have stopped.
 *
 * @param requester null if the transaction is not in the table
 */
record RowAvailability(
        GrantedLocks granted, LockIndex requests, @Nullable LockHolder requester, Lock row) {
    boolean hasHolder() {
        return granted.hasKeyConflict(row, requester, (_, held) -> locksRow(held))
                || granted.getRangeLocks()
                        .hasMatch(LockSearch.ofConflicts(row)
                                .ignoreHolder(requester)
                                .filterCategories(sample -> locksRow(sample.lock)));
    }

    boolean hasWaiter() {
        for (int treeIndex = 0; treeIndex < requests.getTreeCount(); treeIndex++) {
            LockTree tree = requests.getTree(treeIndex);
            if (locksRow(tree.entry.lock) && tree.entry.lock.mayConflictWith(row) && hasWaiter(tree)) {
                return true;
            }
        }
        return false;
    }

    /** The requests of {@code tree} have one mode, so what blocks the one that starts last blocks all but its holder's own. */
    private boolean hasWaiter(LockTree tree) {
        Lock intention = row.withMode(tree.entry.lock.mode()).toIntention();
        QueuedRequest tableWaiter =
                tree.entry.passesWaiters() ? null : requests.findFirst(LockSearch.ofConflicts(intention));
        IndexedLock match = LockSearch.ofConflicts(row)
                .ignoreHolder(requester)
                .endBefore(tableWaiter)
                .filterEntries(entry -> reachesRow(entry) || findCommonBlocker(entry.lock) != null)
                .findGreatest(tree, null);
        if (match == null || reachesRow(match)) {
            return match != null;
        }
        LockHolder blocker = findCommonBlocker(match.lock);
        QueuedRequest request = blocker == null || blocker.equals(requester) ? null : blocker.queuedRequest;
        return request != null
                && request.indexedLocks.stream()
                        .anyMatch(entry -> locksRow(entry.lock) && entry.lock.conflictsWith(row) && reachesRow(entry));
    }

    private boolean reachesRow(IndexedLock entry) {
        QueuedRequest request = entry.getRequest();
        return findBlocker(entry.lock, request::waitsForGrant) == null
                && (request.passesWaiters
                        || !requests.hasMatch(
                                LockSearch.ofConflicts(entry.lock.toIntention()).endBefore(request)));
    }

    private @Nullable LockHolder findCommonBlocker(Lock awaited) {
        return findBlocker(
                awaited, (holder, held) -> GrantState.of(holder, held).precedes(GrantState.PASSABLE));
    }

    /** Searches the table locks that conflict with {@code awaited}, and the conflicting locks that it has to pass before the row. */
    private @Nullable LockHolder findBlocker(Lock awaited, LockPredicate predicate) {
        @Nullable LockHolder[] blocker = {null};
        LockPredicate search = (holder, held) -> {
            blocker[0] = holder;
            return predicate.test(holder, held);
        };
        return granted.hasConflict(awaited.toIntention(), search)
                        || (Arrays.compareUnsigned(awaited.key(), row.key()) < 0
                                && granted.hasConflict(Lock.ofRange(awaited.key(), row.key(), awaited.mode()), search))
                ? requireNonNull(blocker[0])
                : null;
    }

    private static boolean locksRow(Lock lock) {
        return !lock.isTableLock() && lock.flag() != LockFlag.PREEMPTIBLE;
    }
}
