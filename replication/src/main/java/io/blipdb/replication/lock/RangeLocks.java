package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of locks on ranges and tables: a treap in {@link Lock#KEY_ORDER}, whose nodes know the greatest end below them. The
 * nodes are immutable, so other threads can read it optimistically.
 */
final class RangeLocks {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private record Entry(LockHolder holder, Lock lock, long priority) {
        int compareTo(LockHolder otherHolder, Lock otherLock) {
            int order = Lock.KEY_ORDER.compare(lock, otherLock);
            return order != 0 ? order : Integer.compare(holder.slot, otherHolder.slot);
        }
    }

    private static final class Node {
        final Entry entry;
        final @Nullable Node left;
        final @Nullable Node right;
        final byte[] maxEnd;

        Node(Entry entry, @Nullable Node left, @Nullable Node right) {
            this.entry = entry;
            this.left = left;
            this.right = right;
            this.maxEnd = extendEnd(extendEnd(entry.lock.getExclusiveEnd(), left), right);
        }
    }

    private final RangeFilter filter = new RangeFilter();
    private long additionCount;
    private @Nullable Node root;

    RangeFilter getFilter() {
        return filter;
    }

    boolean mayHaveLock(int keyspaceId) {
        return filter.mayHaveRange(keyspaceId);
    }

    /** Searches the locks that overlap {@code probe}. */
    boolean hasLock(Lock probe, LockPredicate predicate) {
        return filter.mayOverlap(probe) && hasLock(root, probe, predicate);
    }

    boolean hasConflict(Lock probe, LockPredicate predicate) {
        return hasLock(probe, (holder, lock) -> lock.conflictsWith(probe) && predicate.test(holder, lock));
    }

    void addLock(LockHolder holder, Lock lock) {
        long hash = ++additionCount * HASH_MULTIPLIER;
        root = addEntry(root, new Entry(holder, lock, (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER));
        filter.changeCount(lock, 1);
    }

    void removeLock(LockHolder holder, Lock lock) {
        root = removeEntry(root, holder, lock);
        filter.changeCount(lock, -1);
    }

    private static boolean hasLock(@Nullable Node node, Lock probe, LockPredicate predicate) {
        if (node == null || Arrays.compareUnsigned(node.maxEnd, probe.key()) <= 0) {
            return false;
        }
        if (hasLock(node.left, probe, predicate)) {
            return true;
        }
        Lock range = node.entry.lock;
        boolean startsAfterProbe =
                Arrays.compareUnsigned(range.key(), probe.key()) > 0 && !probe.containsKey(range.key());
        return !startsAfterProbe
                && ((Arrays.compareUnsigned(probe.key(), range.end()) < 0 && predicate.test(node.entry.holder, range))
                        || hasLock(node.right, probe, predicate));
    }

    private static Node addEntry(@Nullable Node node, Entry added) {
        if (node == null) {
            return new Node(added, null, null);
        }
        if (node.entry.compareTo(added.holder, added.lock) > 0) {
            Node child = addEntry(node.left, added);
            return child.entry.priority > node.entry.priority
                    ? new Node(child.entry, child.left, new Node(node.entry, child.right, node.right))
                    : new Node(node.entry, child, node.right);
        }
        Node child = addEntry(node.right, added);
        return child.entry.priority > node.entry.priority
                ? new Node(child.entry, new Node(node.entry, node.left, child.left), child.right)
                : new Node(node.entry, node.left, child);
    }

    private static @Nullable Node removeEntry(@Nullable Node node, LockHolder holder, Lock lock) {
        int order = requireNonNull(node).entry.compareTo(holder, lock);
        if (order == 0) {
            return joinTrees(node.left, node.right);
        }
        return order > 0
                ? new Node(node.entry, removeEntry(node.left, holder, lock), node.right)
                : new Node(node.entry, node.left, removeEntry(node.right, holder, lock));
    }

    private static @Nullable Node joinTrees(@Nullable Node lower, @Nullable Node upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.entry.priority > upper.entry.priority
                ? new Node(lower.entry, lower.left, joinTrees(lower.right, upper))
                : new Node(upper.entry, joinTrees(lower, upper.left), upper.right);
    }

    private static byte[] extendEnd(byte[] end, @Nullable Node child) {
        return child != null && Arrays.compareUnsigned(child.maxEnd, end) > 0 ? child.maxEnd : end;
    }
}
