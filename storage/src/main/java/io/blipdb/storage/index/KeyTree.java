package io.blipdb.storage.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A B+tree from keys to 40-bit references, without deletion. One thread at a time writes, and readers never wait for
 * it. A full node is replaced by two copies, so a search sees every write that ended before the search began.
 */
public final class KeyTree {
    public static final long NO_REFERENCE = -1;

    /** Leaves have level 0. */
    private record Root(int node, int level) {}

    private record Split(int left, int right) {}

    private final NodePool pool = new NodePool();
    private final KeyResolver resolver;
    private final NodeTable nodes;
    private volatile Root root;

    public KeyTree(KeyResolver resolver) {
        this.resolver = resolver;
        this.nodes = new NodeTable(pool, resolver);
        this.root = new Root(nodes.createNode(NO_REFERENCE), 0);
    }

    /** Returns the reference of the greatest key at or before {@code key}, or NO_REFERENCE. */
    public long findFloorReference(SearchKey key) {
        while (true) {
            long generation = pool.getGeneration();
            int leaf = findNode(key, true, 0);
            long permutation = nodes.getPermutation(leaf);
            int searchResult = nodes.findRank(leaf, permutation, key);
            int rank = searchResult < 0 ? ~searchResult - 1 : searchResult;
            long reference = rank < 0 ? NO_REFERENCE : nodes.getReference(leaf, permutation, rank);
            if (pool.isGeneration(generation)) {
                return reference;
            }
        }
    }

    /** Visits all references in key order. No write may run concurrently. */
    public void forEachReference(LongConsumer consumer) {
        visitNode(root.node(), root.level(), consumer);
    }

    /** Adds {@code key} with the reference that {@code factory} returns, unless it exists, and returns its reference. */
    public long addKeyIfAbsent(SearchKey key, LongSupplier factory) {
        pool.recycleNodes();
        int leaf = findNode(key, true, 0);
        long permutation = nodes.getPermutation(leaf);
        int rank = nodes.findRank(leaf, permutation, key);
        if (rank >= 0) {
            return nodes.getReference(leaf, permutation, rank);
        }
        var slot = new NodeSlot(key.high(), key.low(), factory.getAsLong());
        if (nodes.isFull(leaf)) {
            splitNode(key, leaf, 0, ~rank, slot);
        } else {
            nodes.insertSlot(leaf, ~rank, slot);
        }
        return slot.payload();
    }

    NodePool getPool() {
        return pool;
    }

    NodeTable getNodes() {
        return nodes;
    }

    SearchKey readKey(long reference) {
        return SearchKey.of(resolver.readKey(reference));
    }

    /**
     * Returns the node of {@code level} whose range holds {@code key} if {@code inclusive}, or else its predecessor.
     */
    int findNode(SearchKey key, boolean inclusive, int level) {
        Root start = root;
        int node = start.node();
        for (int remainingCount = start.level() - level; remainingCount > 0; remainingCount--) {
            node = findChild(node, key, inclusive);
        }
        return node;
    }

    private int findChild(int node, SearchKey key, boolean inclusive) {
        while (true) {
            long permutation = nodes.getPermutation(node);
            int searchResult = nodes.findRank(node, permutation, key);
            int rank = searchResult < 0 ? ~searchResult - 1 : inclusive ? searchResult : searchResult - 1;
            int child = nodes.getChild(node, permutation, Math.max(0, rank));
            // After a split, the slot holds only the left half of the child that the permutation describes.
            if (nodes.getPermutation(node) == permutation) {
                return child;
            }
        }
    }

    private void visitNode(int node, int level, LongConsumer consumer) {
        long permutation = nodes.getPermutation(node);
        for (int rank = 0; rank < NodeTable.getKeyCount(permutation); rank++) {
            if (level == 0) {
                consumer.accept(nodes.getReference(node, permutation, rank));
            } else {
                visitNode(nodes.getChild(node, permutation, rank), level - 1, consumer);
            }
        }
    }

    /** Replaces the full {@code node} on the path of {@code key} by two that also hold {@code slot} at {@code rank}. */
    @CanIgnoreReturnValue
    private Split splitNode(SearchKey key, int node, int level, int rank, NodeSlot slot) {
        int splitRank = nodes.chooseSplitRank(node, rank);
        int left = nodes.copyRange(node, 0, splitRank);
        int right = nodes.copyRange(node, splitRank, NodeTable.CAPACITY);
        if (rank <= splitRank && splitRank < NodeTable.CAPACITY) {
            nodes.insertSlot(left, rank, slot);
        } else {
            nodes.insertSlot(right, rank - splitRank, slot);
        }
        nodes.setEndReference(left, nodes.getReference(right, nodes.getPermutation(right), 0));
        pool.retireNode(node);
        if (level == root.level()) {
            addRoot(left, right);
        } else {
            linkChildren(key, level + 1, left, right);
        }
        return new Split(left, right);
    }

    private void linkChildren(SearchKey key, int parentLevel, int left, int right) {
        int parent = findNode(key, true, parentLevel);
        int searchResult = nodes.findRank(parent, nodes.getPermutation(parent), key);
        int rank = searchResult < 0 ? ~searchResult - 1 : searchResult;
        // This order keeps every key reachable: the full node serves the left range until it is replaced.
        if (nodes.isFull(parent)) {
            Split parents = splitNode(key, parent, parentLevel, rank + 1, nodes.createSeparator(right));
            int leftCount = NodeTable.getKeyCount(nodes.getPermutation(parents.left()));
            parent = rank < leftCount ? parents.left() : parents.right();
            rank = rank < leftCount ? rank : rank - leftCount;
        } else {
            nodes.insertSlot(parent, rank + 1, nodes.createSeparator(right));
        }
        nodes.setChild(parent, rank, left);
    }

    private void addRoot(int left, int right) {
        int node = nodes.createNode(NO_REFERENCE);
        long leftPayload = nodes.createSeparator(left).payload();
        nodes.insertSlot(node, 0, new NodeSlot(SearchKey.EMPTY.high(), SearchKey.EMPTY.low(), leftPayload));
        nodes.insertSlot(node, 1, nodes.createSeparator(right));
        int level = root.level() + 1;
        root = new Root(node, level);
    }
}
