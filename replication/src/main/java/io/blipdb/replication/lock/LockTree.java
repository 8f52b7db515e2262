package io.blipdb.replication.lock;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one category of a {@link LockIndex}: an immutable treap in the order of {@link IndexedLock#compare}. Each node
 * summarizes its subtree, so that a {@link LockSearch} can skip it.
 */
sealed class LockTree permits RequestTree {
    final IndexedLock entry;
    final @Nullable LockTree left;
    final @Nullable LockTree right;

    /** The lock with the greatest end, or the greatest key if the locks have no ends. */
    final Lock lastEndingLock;

    /** Null if the locks have several holders. */
    final @Nullable LockHolder soleHolder;

    private final int priority;

    LockTree(IndexedLock entry, int priority, @Nullable LockTree left, @Nullable LockTree right) {
        this.entry = entry;
        this.priority = priority;
        this.left = left;
        this.right = right;
        this.lastEndingLock = entry.isKeyLock()
                ? (right == null ? entry.lock : right.lastEndingLock)
                : selectLastEnding(selectLastEnding(entry.lock, left), right);
        boolean hasOneHolder = (left == null || entry.holder.equals(left.soleHolder))
                && (right == null || entry.holder.equals(right.soleHolder));
        this.soleHolder = hasOneHolder ? entry.holder : null;
    }

    private static LockTree createNode(
            IndexedLock entry, int priority, @Nullable LockTree left, @Nullable LockTree right) {
        return (entry.request == null && entry.lock.escrow() == null)
                ? new LockTree(entry, priority, left, right)
                : new RequestTree(entry, priority, left, right);
    }

    private static Lock selectLastEnding(Lock range, @Nullable LockTree child) {
        return (child != null && Arrays.compareUnsigned(child.lastEndingLock.end(), range.end()) > 0)
                ? child.lastEndingLock
                : range;
    }

    /** Returns whether all its locks, which are on single keys, have the same one. */
    boolean hasOneKey() {
        LockTree first = this;
        while (first.left != null) {
            first = first.left;
        }
        return Arrays.equals(first.entry.lock.key(), lastEndingLock.key());
    }

    static void forEachEntry(@Nullable LockTree tree, Consumer<IndexedLock> visitor) {
        if (tree != null) {
            forEachEntry(tree.left, visitor);
            visitor.accept(tree.entry);
            forEachEntry(tree.right, visitor);
        }
    }

    /** Each node gets the priority that the greatest of as many random ones as its subtree has is expected to have. */
    static @Nullable LockTree createBalanced(List<IndexedLock> sortedEntries, int startIndex, int endIndex) {
        int middleIndex = (startIndex + endIndex) >>> 1;
        return startIndex == endIndex
                ? null
                : createNode(
                        sortedEntries.get(middleIndex),
                        Integer.MAX_VALUE - Integer.MAX_VALUE / (endIndex - startIndex + 1),
                        createBalanced(sortedEntries, startIndex, middleIndex),
                        createBalanced(sortedEntries, middleIndex + 1, endIndex));
    }

    /** {@code priority} is random, and not negative. */
    static LockTree addEntry(@Nullable LockTree tree, IndexedLock added, int priority) {
        if (tree == null) {
            return createNode(added, priority, null, null);
        }
        if (IndexedLock.compare(tree.entry, added) > 0) {
            LockTree child = addEntry(tree.left, added, priority);
            return child.priority > tree.priority
                    ? child.withChildren(child.left, tree.withChildren(child.right, tree.right))
                    : tree.withChildren(child, tree.right);
        }
        LockTree child = addEntry(tree.right, added, priority);
        return child.priority > tree.priority
                ? child.withChildren(tree.withChildren(tree.left, child.left), child.right)
                : tree.withChildren(tree.left, child);
    }

    /** Removes one entry that compares as equal to {@code removed}, if there is one. */
    static @Nullable LockTree removeEntry(@Nullable LockTree tree, IndexedLock removed) {
        if (tree == null) {
            return null;
        }
        int order = IndexedLock.compare(tree.entry, removed);
        if (order == 0) {
            return joinTrees(tree.left, tree.right);
        }
        return order > 0
                ? tree.withChildren(removeEntry(tree.left, removed), tree.right)
                : tree.withChildren(tree.left, removeEntry(tree.right, removed));
    }

    private static @Nullable LockTree joinTrees(@Nullable LockTree lower, @Nullable LockTree upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.priority > upper.priority
                ? lower.withChildren(lower.left, joinTrees(lower.right, upper))
                : upper.withChildren(joinTrees(lower, upper.left), upper.right);
    }

    private LockTree withChildren(@Nullable LockTree newLeft, @Nullable LockTree newRight) {
        return createNode(entry, priority, newLeft, newRight);
    }
}
