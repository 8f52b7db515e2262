package io.blipdb.replication.lock;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the queued requests that overlap a lock, and chooses the position of a new one. No operation visits a whole queue. */
final class WaitQueues {
    private static final int FILTER_BITS = 10;

    private final int[] keyRequestCountsByHash = new int[1 << FILTER_BITS];
    private final RangeFilter ranges = new RangeFilter();
    private final Set<QueuedRequest> requests = new LinkedHashSet<>();
    private LockIndex index = LockIndex.EMPTY;
    private int keyRequestCount;

    Set<QueuedRequest> getRequests() {
        return requests;
    }

    /** Returns the awaited locks as they are now. */
    LockIndex getIndex() {
        return index;
    }

    /** Returns false only if no request overlaps {@code probe}. It needs no synchronization. */
    boolean mayHaveRequest(Lock probe) {
        return probe.end() == null
                ? mayHaveRequest(probe.keyspaceId(), probe.keyHash())
                : keyRequestCount > 0 || mayHaveRange(probe.keyspaceId()) || probe.resource() == Lock.Resource.GLOBAL;
    }

    boolean mayHaveRequest(LockHolder holder, int lockIndex) {
        return mayHaveRequest(holder.getKeyspaceId(lockIndex), holder.getKeyHash(lockIndex))
                || (holder.hasRanges() && mayHaveRequest(holder.getLock(lockIndex)));
    }

    boolean mayHaveRange(int keyspaceId) {
        return ranges.mayHaveRange(keyspaceId);
    }

    private boolean mayHaveRequest(int keyspaceId, int keyHash) {
        return keyRequestCountsByHash[getFilterIndex(keyHash)] > 0 || mayHaveRange(keyspaceId);
    }

    /** Returns whether a transaction other than {@code ignoredHolder} awaits a lock that conflicts with {@code probe}. */
    boolean hasConflict(Lock probe, @Nullable LockHolder ignoredHolder) {
        return mayHaveRequest(probe)
                && index.hasMatch(LockSearch.ofConflicts(probe).ignoreHolder(ignoredHolder));
    }

    /** Returns the first request that conflicts with {@code probe}, behind {@code start} if that is not null. */
    @Nullable
    QueuedRequest findConflict(Lock probe, @Nullable QueuedRequest start) {
        return index.findFirst(LockSearch.ofConflicts(probe).startAfter(start));
    }

    /**
     * Returns a request behind which {@code request} waits, or null. It is likely to be among the last of those to leave: the
     * nearest one in the queue of a key, and a random one among ranges.
     */
    @Nullable
    QueuedRequest findPredecessor(QueuedRequest request) {
        if (request.passesWaiters) {
            return null;
        }
        QueuedRequest latest = null;
        for (Lock lock : request.awaitedLocks) {
            LockSearch search = LockSearch.ofConflicts(lock).endBefore(request);
            for (int treeIndex = 0; treeIndex < index.getTreeCount(); treeIndex++) {
                LockTree tree = index.getTree(treeIndex);
                if (search.admitsCategory(tree)) {
                    IndexedLock match = lock.end() == null && tree.entry.isKeyLock()
                            ? search.findGreatest(tree, null)
                            : search.findAny(tree);
                    if (match != null && (latest == null || QueuedRequest.precedes(latest, match.request))) {
                        latest = match.request;
                    }
                }
            }
        }
        return latest;
    }

    /** Returns whether each earlier request that overlaps {@code request}, which awaits one key, is an upgrade. */
    boolean followsOnlyUpgrades(QueuedRequest request) {
        return !index.hasMatch(LockSearch.ofOverlaps(request.awaitedLocks.getFirst())
                .endBefore(request)
                .filterCategories(sample -> !sample.isUpgrade()));
    }

    /**
     * Returns the lowest rank at which {@code memberId} may queue for {@code lock}. With arrival order alone, the backlog of a
     * node that returns from a blip would stop the other nodes. Only a request for a single key passes others, and only those
     * for that key alone that hold no lock: passing any other could close a cycle that nobody looks for.
     */
    long chooseRank(int memberId, Lock lock) {
        Predicate<IndexedLock> isRelevant = sample -> !sample.isKeyLock() || lock.flag() != LockFlag.INTENTION;
        QueuedRequest lastOfMember = index.findLast(
                LockSearch.ofOverlaps(lock).filterCategories(isRelevant).requireMember(memberId));
        QueuedRequest lastImpassable = index.findLast(LockSearch.ofOverlaps(lock)
                .filterCategories(isRelevant.and(sample -> lock.end() != null
                        || !sample.isKeyLock()
                        || sample.hasGrantedLocks()
                        || sample.awaitsSeveralLocks())));
        QueuedRequest first = lock.end() == null
                ? index.findFirst(LockSearch.ofOverlaps(lock).filterCategories(IndexedLock::isKeyLock))
                : null;
        return Math.max(
                lastOfMember == null ? 0 : lastOfMember.rank + 1,
                Math.max(lastImpassable == null ? 0 : lastImpassable.rank, first == null ? 0 : first.rank));
    }

    void addRequest(QueuedRequest request) {
        request.holder.queuedRequest = request;
        requests.add(request);
        changeCounts(request, 1);
        updateRequest(request.holder);
    }

    /** Follows a grant to {@code holder}, or a change of its request. */
    void updateRequest(LockHolder holder) {
        updateRequest(holder, false);
    }

    /** Follows a release by {@code holder}. Its request may have ceased to upgrade a key, which new nodes hide from the cache of {@link RangeUpgrades}. */
    void handleRelease(LockHolder holder) {
        updateRequest(holder, true);
    }

    private void updateRequest(LockHolder holder, boolean replacesEntries) {
        QueuedRequest request = holder.queuedRequest;
        if (request == null || request.awaitedLocks.isEmpty()) {
            return;
        }
        Lock firstLock = request.awaitedLocks.getFirst();
        request.isUpgrade = holder.isUpgrade(firstLock);
        if (replacesEntries
                || request.indexedLocks.isEmpty()
                || request.indexedLocks.getFirst().category != new IndexedLock(holder, firstLock, request).category) {
            List<IndexedLock> entries = new ArrayList<>(request.awaitedLocks.size());
            request.awaitedLocks.forEach(lock -> entries.add(new IndexedLock(holder, lock, request)));
            LockIndex others = index.withoutRequest(request);
            request.indexedLocks = entries;
            index = others.withRequest(request);
        }
    }

    void passWaiters(QueuedRequest request) {
        request.passesWaiters = true;
        updateRequest(request.holder);
    }

    void removeRequest(QueuedRequest request) {
        index = index.withoutRequest(request);
        changeCounts(request, -1);
        requests.remove(request);
        request.holder.queuedRequest = null;
    }

    private void changeCounts(QueuedRequest request, int change) {
        for (Lock lock : request.awaitedLocks) {
            if (lock.end() == null) {
                keyRequestCount += change;
                keyRequestCountsByHash[getFilterIndex(lock.keyHash())] += change;
            } else {
                ranges.changeCount(lock, change);
            }
        }
    }

    private static int getFilterIndex(int keyHash) {
        return keyHash >>> (Integer.SIZE - FILTER_BITS);
    }
}
