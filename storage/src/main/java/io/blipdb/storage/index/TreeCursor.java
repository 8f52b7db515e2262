package io.blipdb.storage.index;

import static io.blipdb.storage.index.KeyTree.NO_REFERENCE;

/**
 * Iterates over a range of a {@link KeyTree}, copying the references of one leaf at a time.
 */
public final class TreeCursor {
    private static final long[] NO_REFERENCES = {};

    private final boolean reverse;
    private SearchKey from;
    private SearchKey to;
    private long[] references = NO_REFERENCES;
    private int nextIndex;
    private boolean started;

    /** The key at which the range continues beyond the copied leaf, or NO_REFERENCE if it does not. */
    private long boundaryReference = NO_REFERENCE;

    /** The range is from {@code from} (inclusive) to {@code to} (exclusive). */
    public TreeCursor(SearchKey from, SearchKey to, boolean reverse) {
        this.from = from;
        this.to = to;
        this.reverse = reverse;
    }

    /** Returns the reference of the next key, or {@code NO_REFERENCE} at the end. */
    public long findNextReference(KeyTree tree) {
        return nextIndex < references.length || enterNextLeaf(tree) ? references[nextIndex++] : NO_REFERENCE;
    }

    private boolean enterNextLeaf(KeyTree tree) {
        while (nextIndex == references.length) {
            if (started && !narrowRange(tree)) {
                return false;
            }
            started = true;
            long generation;
            do {
                generation = tree.getPool().getGeneration();
                copyLeaf(tree.getNodes(), tree.findNode(reverse ? to : from, !reverse, 0));
            } while (!tree.getPool().isGeneration(generation));
        }
        return true;
    }

    /** Removes the copied leaf from the range, and returns whether anything remains. */
    private boolean narrowRange(KeyTree tree) {
        if (boundaryReference == NO_REFERENCE) {
            return false;
        } else if (reverse) {
            to = tree.readKey(boundaryReference);
        } else {
            from = tree.readKey(boundaryReference);
        }
        return from.isBefore(to);
    }

    private void copyLeaf(NodeTable nodes, int leaf) {
        long permutation = nodes.getPermutation(leaf);
        int fromRank = toInsertionRank(nodes.findRank(leaf, permutation, from));
        int toRank = toInsertionRank(nodes.findRank(leaf, permutation, to));
        references = fromRank < toRank ? new long[toRank - fromRank] : NO_REFERENCES;
        nextIndex = 0;
        for (int index = 0; index < references.length; index++) {
            references[index] = nodes.getReference(leaf, permutation, reverse ? toRank - 1 - index : fromRank + index);
        }
        if (reverse) {
            boundaryReference = fromRank == 0 && toRank > 0 ? references[toRank - 1] : NO_REFERENCE;
        } else {
            boundaryReference =
                    toRank == NodeTable.getKeyCount(permutation) ? nodes.getEndReference(leaf) : NO_REFERENCE;
        }
    }

    private static int toInsertionRank(int searchResult) {
        return searchResult < 0 ? ~searchResult : searchResult;
    }
}
