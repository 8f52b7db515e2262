package io.blipdb.replication.lock;

import static io.blipdb.replication.lock.QueuedRequest.QUEUE_ORDER;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one category of a {@link LockIndex}: an immutable treap in the order of {@link IndexedLock#compare}. Each node
 * summarizes its subtree, so that a {@link LockSearch} can skip it.
 */
final class LockTree {
    static final int SEVERAL_MEMBERS = -1;

    final IndexedLock entry;
    final @Nullable LockTree left;
    final @Nullable LockTree right;

    /** The lock with the greatest end, or the greatest key if the locks have no ends. */
    final Lock lastEndingLock;

    // In queue order. Null for granted locks.
    final @Nullable QueuedRequest firstRequest;
    final @Nullable QueuedRequest lastRequest;

    /** Null if the locks have several holders. */
    final @Nullable LockHolder soleHolder;

    // Of the requests. The bits are member ids modulo 64.
    final int soleMemberId;
    final long memberBits;

    // See IndexedLock.getEscrowId.
    final long minEscrowId;
    final long maxEscrowId;

    private final int priority;

    private LockTree(IndexedLock entry, int priority, @Nullable LockTree left, @Nullable LockTree right) {
        this.entry = entry;
        this.priority = priority;
        this.left = left;
        this.right = right;
        Lock lastEnding = entry.lock;
        QueuedRequest first = entry.request;
        QueuedRequest last = first;
        LockHolder holder = entry.holder;
        int memberId = entry.holder.memberId;
        long bits = 1L << memberId;
        long minEscrowId = entry.getEscrowId();
        long maxEscrowId = minEscrowId;
        for (int side = 0; side < 2; side++) {
            LockTree child = side == 0 ? left : right;
            if (child == null) {
                continue;
            }
            if (entry.isKeyLock()
                    ? side == 1
                    : Arrays.compareUnsigned(child.lastEndingLock.end(), lastEnding.end()) > 0) {
                lastEnding = child.lastEndingLock;
            }
            first = precedes(child.firstRequest, first) ? child.firstRequest : first;
            last = precedes(last, child.lastRequest) ? child.lastRequest : last;
            holder = entry.holder.equals(child.soleHolder) ? holder : null;
            memberId = child.soleMemberId == memberId ? memberId : SEVERAL_MEMBERS;
            bits |= child.memberBits;
            minEscrowId = Math.min(minEscrowId, child.minEscrowId);
            maxEscrowId = Math.max(maxEscrowId, child.maxEscrowId);
        }
        this.lastEndingLock = lastEnding;
        this.firstRequest = first;
        this.lastRequest = last;
        this.soleHolder = holder;
        this.soleMemberId = memberId;
        this.memberBits = bits;
        this.minEscrowId = minEscrowId;
        this.maxEscrowId = maxEscrowId;
    }

    /** Returns false if either is null. */
    static boolean precedes(@Nullable QueuedRequest first, @Nullable QueuedRequest second) {
        return first != null && second != null && QUEUE_ORDER.compare(first, second) < 0;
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
                : new LockTree(
                        sortedEntries.get(middleIndex),
                        Integer.MAX_VALUE - Integer.MAX_VALUE / (endIndex - startIndex + 1),
                        createBalanced(sortedEntries, startIndex, middleIndex),
                        createBalanced(sortedEntries, middleIndex + 1, endIndex));
    }

    /** {@code priority} is random, and not negative. */
    static LockTree addEntry(@Nullable LockTree tree, IndexedLock added, int priority) {
        if (tree == null) {
            return new LockTree(added, priority, null, null);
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
        return new LockTree(entry, priority, newLeft, newRight);
    }
}
