package io.blipdb.replication.lock;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The granted locks on ranges and tables, behind a filter that ends most searches. Other threads can read it optimistically. */
final class RangeLocks {
    private final RangeFilter filter = new RangeFilter();
    private LockIndex index = LockIndex.EMPTY;

    RangeFilter getFilter() {
        return filter;
    }

    boolean mayHaveLock(int keyspaceId) {
        return filter.mayHaveRange(keyspaceId);
    }

    boolean hasMatch(LockSearch search) {
        return filter.mayOverlap(search.getProbe()) && index.hasMatch(search);
    }

    boolean hasConflict(Lock probe, @Nullable LockHolder ignoredHolder, LockPredicate predicate) {
        return filter.mayOverlap(probe) && index.hasConflict(probe, ignoredHolder, predicate);
    }

    void forEachLock(Consumer<IndexedLock> visitor) {
        for (int treeIndex = 0; treeIndex < index.getTreeCount(); treeIndex++) {
            LockTree.forEachEntry(index.getTree(treeIndex), visitor);
        }
    }

    void addLock(LockHolder holder, Lock lock) {
        index = index.withEntry(new IndexedLock(holder, lock, null));
        filter.changeCount(lock, 1);
    }

    void removeLock(LockHolder holder, Lock lock) {
        index = index.withoutEntry(new IndexedLock(holder, lock, null));
        filter.changeCount(lock, -1);
    }
}
