package io.blipdb.replication.upgrade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the locks that overlap a key or range. Each keyspace has a treap in the order of the locks' first keys, whose nodes know
 * the greatest end below them.
 */
final class LockIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final class Node {
        final QueuedLock lock;
        final byte[] end;
        final long priority;
        byte[] maxEnd;

        @Nullable
        Node left;

        @Nullable
        Node right;

        Node(QueuedLock lock) {
            this.lock = lock;
            this.end = computeEnd(lock.target);
            this.maxEnd = end;
            long hash = lock.arrivalNumber * HASH_MULTIPLIER;
            this.priority = (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
        }

        Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
            left = newLeft;
            right = newRight;
            maxEnd = left != null && Arrays.compareUnsigned(left.maxEnd, end) > 0 ? left.maxEnd : end;
            maxEnd = right != null && Arrays.compareUnsigned(right.maxEnd, maxEnd) > 0 ? right.maxEnd : maxEnd;
            return this;
        }
    }

    private final Map<Integer, Node> rootsByKeyspaceId = new HashMap<>();

    void addLock(QueuedLock lock) {
        rootsByKeyspaceId.compute(lock.target.getKeyspaceId(), (_, root) -> insertNode(root, new Node(lock)));
    }

    void removeLock(QueuedLock lock) {
        rootsByKeyspaceId.compute(lock.target.getKeyspaceId(), (_, root) -> deleteNode(requireNonNull(root), lock));
    }

    /** Returns whether a lock that overlaps {@code target} matches {@code predicate}. */
    boolean hasLock(LockTarget target, Predicate<QueuedLock> predicate) {
        Node root = rootsByKeyspaceId.get(target.getKeyspaceId());
        return root != null && hasLock(root, target.key(), computeEnd(target), predicate);
    }

    List<QueuedLock> listLocks(LockTarget target) {
        List<QueuedLock> locks = new ArrayList<>();
        var _ = hasLock(target, lock -> !locks.add(lock));
        return locks;
    }

    private static boolean hasLock(@Nullable Node node, byte[] start, byte[] end, Predicate<QueuedLock> predicate) {
        if (node == null || Arrays.compareUnsigned(node.maxEnd, start) <= 0) {
            return false;
        }
        return hasLock(node.left, start, end, predicate)
                || (Arrays.compareUnsigned(node.lock.target.key(), end) < 0
                        && ((Arrays.compareUnsigned(start, node.end) < 0 && predicate.test(node.lock))
                                || hasLock(node.right, start, end, predicate)));
    }

    private static Node insertNode(@Nullable Node node, Node added) {
        if (node == null) {
            return added;
        }
        if (precedes(added.lock, node.lock)) {
            Node child = insertNode(node.left, added);
            return child.priority > node.priority
                    ? child.withChildren(child.left, node.withChildren(child.right, node.right))
                    : node.withChildren(child, node.right);
        }
        Node child = insertNode(node.right, added);
        return child.priority > node.priority
                ? child.withChildren(node.withChildren(node.left, child.left), child.right)
                : node.withChildren(node.left, child);
    }

    private static @Nullable Node deleteNode(Node node, QueuedLock lock) {
        if (node.lock.equals(lock)) {
            return joinTrees(node.left, node.right);
        }
        return precedes(lock, node.lock)
                ? node.withChildren(deleteNode(requireNonNull(node.left), lock), node.right)
                : node.withChildren(node.left, deleteNode(requireNonNull(node.right), lock));
    }

    private static @Nullable Node joinTrees(@Nullable Node lower, @Nullable Node upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.priority > upper.priority
                ? lower.withChildren(lower.left, joinTrees(lower.right, upper))
                : upper.withChildren(joinTrees(lower, upper.left), upper.right);
    }

    private static boolean precedes(QueuedLock first, QueuedLock second) {
        int order = Arrays.compareUnsigned(first.target.key(), second.target.key());
        return order != 0 ? order < 0 : first.arrivalNumber < second.arrivalNumber;
    }

    private static byte[] computeEnd(LockTarget target) {
        return target.end() != null ? target.end() : Arrays.copyOf(target.key(), target.key().length + 1);
    }
}
