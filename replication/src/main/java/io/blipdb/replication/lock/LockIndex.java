package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of granted locks, or of awaited ones, with a {@link LockTree} for each category. It is immutable, so other threads can
 * read it optimistically, and a traversal can remove what it has visited from a copy of its own.
 */
final class LockIndex {
    static final LockIndex EMPTY = new LockIndex(new LockTree[0], 0);

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LockTree[] trees;
    private final long additionCount;

    private LockIndex(LockTree[] trees, long additionCount) {
        this.trees = trees;
        this.additionCount = additionCount;
    }

    static LockIndex of(List<IndexedLock> entries) {
        return new LockIndex(
                entries.stream()
                        .sorted(IndexedLock::compare)
                        .collect(groupingBy(entry -> entry.category))
                        .values()
                        .stream()
                        .map(sorted -> requireNonNull(LockTree.createBalanced(sorted, 0, sorted.size())))
                        .toArray(LockTree[]::new),
                0);
    }

    int getTreeCount() {
        return trees.length;
    }

    LockTree getTree(int treeIndex) {
        return trees[treeIndex];
    }

    LockIndex withEntry(IndexedLock added) {
        int treeIndex = findTreeIndex(added);
        long hash = (additionCount + 1) * HASH_MULTIPLIER;
        int priority = (int) (((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> (Integer.SIZE + 1));
        LockTree[] newTrees = Arrays.copyOf(trees, Math.max(trees.length, treeIndex + 1));
        newTrees[treeIndex] = LockTree.addEntry(newTrees[treeIndex], added, priority);
        return new LockIndex(newTrees, additionCount + 1);
    }

    LockIndex withoutEntry(IndexedLock removed) {
        int treeIndex = findTreeIndex(removed);
        if (treeIndex == trees.length) {
            return this;
        }
        LockTree tree = LockTree.removeEntry(trees[treeIndex], removed);
        LockTree[] newTrees = Arrays.copyOf(trees, tree == null ? trees.length - 1 : trees.length);
        if (treeIndex < newTrees.length) {
            newTrees[treeIndex] = tree == null ? trees[trees.length - 1] : tree;
        }
        return new LockIndex(newTrees, additionCount);
    }

    LockIndex withRequest(QueuedRequest request) {
        LockIndex result = this;
        for (IndexedLock entry : request.indexedLocks) {
            result = result.withEntry(entry);
        }
        return result;
    }

    LockIndex withoutRequest(QueuedRequest request) {
        LockIndex result = this;
        for (IndexedLock entry : request.indexedLocks) {
            result = result.withoutEntry(entry);
        }
        return result;
    }

    boolean hasMatch(LockSearch search) {
        return findAny(search) != null;
    }

    boolean hasConflict(Lock probe, @Nullable LockHolder ignoredHolder, LockPredicate predicate) {
        return hasMatch(LockSearch.ofConflicts(probe)
                .ignoreHolder(ignoredHolder)
                .filterEntries(entry -> predicate.test(entry.holder, entry.lock)));
    }

    /** Returns a match that is random within its category. */
    @Nullable
    IndexedLock findAny(LockSearch search) {
        for (LockTree tree : trees) {
            IndexedLock match = search.admitsCategory(tree) ? search.findAny(tree) : null;
            if (match != null) {
                return match;
            }
        }
        return null;
    }

    /** Returns the matching request that is first in queue order. */
    @Nullable
    QueuedRequest findFirst(LockSearch search) {
        QueuedRequest first = null;
        for (LockTree tree : trees) {
            first = search.admitsCategory(tree) ? search.findExtreme(tree, false, first) : first;
        }
        return first;
    }

    @Nullable
    QueuedRequest findLast(LockSearch search) {
        QueuedRequest last = null;
        for (LockTree tree : trees) {
            last = search.admitsCategory(tree) ? search.findExtreme(tree, true, last) : last;
        }
        return last;
    }

    /** Returns the number of trees if there is none for the category of {@code entry}. */
    private int findTreeIndex(IndexedLock entry) {
        int treeIndex = 0;
        while (treeIndex < trees.length && trees[treeIndex].entry.category != entry.category) {
            treeIndex++;
        }
        return treeIndex;
    }
}
