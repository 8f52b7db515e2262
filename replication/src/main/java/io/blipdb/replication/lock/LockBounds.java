package io.blipdb.replication.lock;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sorted keys of one keyspace that have a lock of their own: a B-tree of two levels, whose nodes hold 16 bytes of
 * each key inline. The apply thread searches it for every writeset, with cold caches, where a {@code TreeMap} doubled
 * the cost of certification (journal/locks-in-the-log.md).
 */
final class LockBounds {
    private static final int LEAF_CAPACITY = 32;

    /** A key with the queue of its locks; see {@link QueueArrays}. */
    static final class Bound {
        final byte[] key;
        Lock[] keyQueue = QueueArrays.NO_LOCKS;

        @Nullable
        Bound next;

        private int useCount;
        private Leaf leaf;

        private Bound(byte[] key, Leaf leaf) {
            this.key = key;
            this.leaf = leaf;
        }
    }

    /** Sorted entries with the prefixes of their keys, two longs each. */
    private abstract static class Node {
        long[] prefixes = new long[2 * LEAF_CAPACITY];
        int size;

        abstract byte[] getKey(int index);

        /** Returns the index of {@code key}, or the complement of the index at which it belongs. */
        final int findIndex(byte[] key, long high, long low) {
            int from = 0;
            int to = size;
            while (from < to) {
                int middle = (from + to) >>> 1;
                int order = high != prefixes[2 * middle]
                        ? Long.compareUnsigned(high, prefixes[2 * middle])
                        : Long.compareUnsigned(low, prefixes[2 * middle + 1]);
                order = order != 0 ? order : Arrays.compareUnsigned(key, getKey(middle));
                if (order == 0) {
                    return middle;
                }
                from = order > 0 ? middle + 1 : from;
                to = order < 0 ? middle : to;
            }
            return ~from;
        }

        final <T> void insertEntry(T[] entries, int index, T entry, long high, long low) {
            System.arraycopy(entries, index, entries, index + 1, size - index);
            System.arraycopy(prefixes, 2 * index, prefixes, 2 * index + 2, 2 * (size - index));
            entries[index] = entry;
            prefixes[2 * index] = high;
            prefixes[2 * index + 1] = low;
            size++;
        }

        final void removeEntry(Object[] entries, int index) {
            size--;
            System.arraycopy(entries, index + 1, entries, index, size - index);
            System.arraycopy(prefixes, 2 * index + 2, prefixes, 2 * index, 2 * (size - index));
            Arrays.fill(entries, size, size + 1, null);
        }
    }

    /** It is never empty, and its keys are at or after {@code lowerKey}. */
    private static final class Leaf extends Node {
        final byte[] lowerKey;
        final Bound[] bounds = new Bound[LEAF_CAPACITY];

        Leaf(byte[] lowerKey) {
            this.lowerKey = lowerKey;
        }

        @Override
        byte[] getKey(int index) {
            return bounds[index].key;
        }
    }

    private static final class Root extends Node {
        Leaf[] leaves = new Leaf[LEAF_CAPACITY];

        @Override
        byte[] getKey(int index) {
            return leaves[index].lowerKey;
        }
    }

    private final int keyspaceId;
    private final Root root = new Root();

    /** Precedes every key, so that each has a floor. */
    private final Bound head;

    LockBounds(int keyspaceId) {
        this.keyspaceId = keyspaceId;
        var first = new Leaf(new byte[0]);
        head = new Bound(first.lowerKey, first);
        first.insertEntry(first.bounds, 0, head, 0, 0);
        root.insertEntry(root.leaves, 0, first, 0, 0);
    }

    Bound getHead() {
        return head;
    }

    boolean isEmpty() {
        return head.next == null;
    }

    /** Where a key is or belongs: {@code boundIndex} is as {@link Node#findIndex} returns it. */
    private record Position(int leafIndex, int boundIndex, long high, long low) {}

    /** Returns the queue of {@code key}. */
    Lock[] findQueue(byte[] key) {
        Position position = findPosition(key);
        return position.boundIndex >= 0 ? getFloor(position).keyQueue : QueueArrays.NO_LOCKS;
    }

    /** Returns the last bound at or before {@code key}. */
    Bound findFloor(byte[] key) {
        return getFloor(findPosition(key));
    }

    /** Returns the bound at {@code key}, which exists until each call is followed by {@link #releaseBound}. */
    Bound retainBound(byte[] key) {
        Position position = findPosition(key);
        Bound bound = getFloor(position);
        if (position.boundIndex < 0) {
            Bound floor = bound;
            Leaf leaf = root.leaves[position.leafIndex];
            bound = new Bound(key, leaf);
            bound.next = floor.next;
            floor.next = bound;
            leaf.insertEntry(leaf.bounds, ~position.boundIndex, bound, position.high, position.low);
            if (leaf.size == LEAF_CAPACITY) {
                splitLeaf(position.leafIndex);
            }
        }
        bound.useCount++;
        return bound;
    }

    void releaseBound(Bound bound) {
        if (--bound.useCount > 0) {
            return;
        }
        Leaf leaf = bound.leaf;
        int index = 0;
        while (!leaf.bounds[index].equals(bound)) {
            index++;
        }
        if (index > 0) {
            leaf.bounds[index - 1].next = bound.next;
        } else {
            int leafIndex = findPosition(bound.key).leafIndex;
            getPredecessor(leafIndex, 0).next = bound.next;
            if (leaf.size == 1) {
                root.removeEntry(root.leaves, leafIndex);
            }
        }
        leaf.removeEntry(leaf.bounds, index);
    }

    private Position findPosition(byte[] key) {
        // The end of the keyspace is the start of the next one.
        boolean isEnd = Keys.getKeyspaceId(key) != keyspaceId;
        long high = isEnd ? -1 : SearchKey.readPaddedLong(key, Keys.KEYSPACE_ID_BYTES);
        long low = isEnd ? -1 : SearchKey.readPaddedLong(key, Keys.KEYSPACE_ID_BYTES + Long.BYTES);
        int rootIndex = root.findIndex(key, high, low);
        int leafIndex = rootIndex >= 0 ? rootIndex : ~rootIndex - 1;
        return new Position(leafIndex, root.leaves[leafIndex].findIndex(key, high, low), high, low);
    }

    private Bound getFloor(Position position) {
        return position.boundIndex >= 0
                ? root.leaves[position.leafIndex].bounds[position.boundIndex]
                : getPredecessor(position.leafIndex, ~position.boundIndex);
    }

    private Bound getPredecessor(int indexOfLeaf, int indexInLeaf) {
        Leaf leaf = root.leaves[indexInLeaf > 0 ? indexOfLeaf : indexOfLeaf - 1];
        return requireNonNull(leaf.bounds[(indexInLeaf > 0 ? indexInLeaf : leaf.size) - 1]);
    }

    private void splitLeaf(int leafIndex) {
        Leaf leaf = root.leaves[leafIndex];
        int half = LEAF_CAPACITY / 2;
        var upper = new Leaf(leaf.getKey(half));
        System.arraycopy(leaf.bounds, half, upper.bounds, 0, half);
        System.arraycopy(leaf.prefixes, 2 * half, upper.prefixes, 0, 2 * half);
        Arrays.fill(leaf.bounds, half, LEAF_CAPACITY, null);
        leaf.size = half;
        upper.size = half;
        for (int index = 0; index < half; index++) {
            upper.bounds[index].leaf = upper;
        }
        if (root.size == root.leaves.length) {
            root.leaves = Arrays.copyOf(root.leaves, 2 * root.size);
            root.prefixes = Arrays.copyOf(root.prefixes, 4 * root.size);
        }
        root.insertEntry(root.leaves, leafIndex + 1, upper, upper.prefixes[0], upper.prefixes[1]);
    }
}
