package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.certification.Access;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of locks on ranges: a treap in the order of their starts, whose nodes know the greatest end below them. It is
 * immutable, so other threads can read it optimistically. Null is the empty set.
 */
final class RangeTree {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Lock lock;
    private final @Nullable RangeTree left;
    private final @Nullable RangeTree right;
    private final byte[] maxEnd;

    private RangeTree(Lock lock, @Nullable RangeTree left, @Nullable RangeTree right) {
        this.lock = lock;
        this.left = left;
        this.right = right;
        this.maxEnd = extendEnd(extendEnd(requireNonNull(lock.access.end()), left), right);
    }

    static RangeTree addLock(@Nullable RangeTree tree, Lock added) {
        if (tree == null) {
            return new RangeTree(added, null, null);
        }
        if (precedes(added, tree.lock)) {
            RangeTree child = addLock(tree.left, added);
            return child.outranks(tree)
                    ? new RangeTree(child.lock, child.left, new RangeTree(tree.lock, child.right, tree.right))
                    : new RangeTree(tree.lock, child, tree.right);
        }
        RangeTree child = addLock(tree.right, added);
        return child.outranks(tree)
                ? new RangeTree(child.lock, new RangeTree(tree.lock, tree.left, child.left), child.right)
                : new RangeTree(tree.lock, tree.left, child);
    }

    /** {@code tree} contains {@code removed}. */
    static @Nullable RangeTree removeLock(@Nullable RangeTree tree, Lock removed) {
        if (requireNonNull(tree).lock.equals(removed)) {
            return joinTrees(tree.left, tree.right);
        }
        return precedes(removed, tree.lock)
                ? new RangeTree(tree.lock, removeLock(tree.left, removed), tree.right)
                : new RangeTree(tree.lock, tree.left, removeLock(tree.right, removed));
    }

    /** Returns whether a lock that overlaps {@code access} matches {@code predicate}. */
    static boolean hasLock(@Nullable RangeTree tree, Access access, Predicate<Lock> predicate) {
        if (tree == null || Arrays.compareUnsigned(tree.maxEnd, access.key()) <= 0) {
            return false;
        }
        if (hasLock(tree.left, access, predicate)) {
            return true;
        }
        Access range = tree.lock.access;
        byte[] end = access.end();
        boolean startsAfterAccess = end == null
                ? Arrays.compareUnsigned(range.key(), access.key()) > 0
                : Arrays.compareUnsigned(range.key(), end) >= 0;
        return !startsAfterAccess
                && ((Arrays.compareUnsigned(access.key(), range.end()) < 0 && predicate.test(tree.lock))
                        || hasLock(tree.right, access, predicate));
    }

    private static @Nullable RangeTree joinTrees(@Nullable RangeTree lower, @Nullable RangeTree upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.outranks(upper)
                ? new RangeTree(lower.lock, lower.left, joinTrees(lower.right, upper))
                : new RangeTree(upper.lock, joinTrees(lower, upper.left), upper.right);
    }

    private static boolean precedes(Lock first, Lock second) {
        int order = Arrays.compareUnsigned(first.access.key(), second.access.key());
        return order != 0 ? order < 0 : first.arrivalNumber < second.arrivalNumber;
    }

    private static byte[] extendEnd(byte[] end, @Nullable RangeTree child) {
        return child != null && Arrays.compareUnsigned(child.maxEnd, end) > 0 ? child.maxEnd : end;
    }

    private boolean outranks(RangeTree other) {
        return computePriority() > other.computePriority();
    }

    private long computePriority() {
        long hash = lock.arrivalNumber * HASH_MULTIPLIER;
        return (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
    }
}
