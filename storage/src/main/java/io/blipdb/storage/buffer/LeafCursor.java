package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import io.blipdb.storage.index.SearchKey;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the keys of a {@link WriteBuffer} in a range. It takes the buffer as an argument of each step, so that
 * an idle cursor does not keep a drained buffer in the heap.
 */
final class LeafCursor {
    private final boolean reverse;

    /** The part of the range that lies beyond the current leaf. */
    private SearchKey from;

    private SearchKey to;
    private @Nullable Leaf leaf;
    private long permutation;
    private int fromRank;
    private int toRank;

    LeafCursor(SearchKey from, SearchKey to, boolean reverse) {
        this.from = from;
        this.to = to;
        this.reverse = reverse;
    }

    boolean isReverse() {
        return reverse;
    }

    /** Returns the address of the next key's entry at {@code version}, or {@code NO_ADDRESS} at the end. */
    long findNextAddress(WriteBuffer buffer, long version) {
        while (true) {
            while (leaf != null && fromRank < toRank) {
                int rank = reverse ? --toRank : fromRank++;
                long address = buffer.findVisibleAddress(leaf.getAddress(permutation, rank), version);
                if (address != NO_ADDRESS) {
                    return address;
                }
            }
            if (!from.isBefore(to)) {
                return NO_ADDRESS;
            }
            enterNextLeaf(buffer);
        }
    }

    private void enterNextLeaf(WriteBuffer buffer) {
        Leaf next =
                reverse ? buffer.getLeaves().findLower(to) : buffer.getLeaves().findFloor(from);
        leaf = next;
        permutation = next.getPermutation();
        fromRank = toInsertionRank(next.findRank(permutation, from, buffer.getArena()));
        toRank = toInsertionRank(next.findRank(permutation, to, buffer.getArena()));
        if (reverse) {
            to = next.getStart();
        } else {
            SearchKey end = next.getEnd();
            from = end == null || toRank < Leaf.getKeyCount(permutation) ? to : end;
        }
    }

    private static int toInsertionRank(int searchResult) {
        return searchResult < 0 ? ~searchResult : searchResult;
    }
}
