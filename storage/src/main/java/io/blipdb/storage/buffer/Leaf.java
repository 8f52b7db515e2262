package io.blipdb.storage.buffer;

import io.blipdb.storage.index.SearchKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Maps up to 15 keys of one range to the addresses of their latest versions. Slots are filled in arrival order and never
 * move. As in Masstree, one word, the permutation, holds the key count and the slot of each rank in 4 bits each, so one
 * store publishes an insertion and readers need no lock.
 */
final class Leaf {
    static final int CAPACITY = 15;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int FIELD_BITS = 4;
    private static final int FIELD_MASK = 0xF;
    private static final int WORDS_PER_SLOT = 3;
    private static final int ADDRESS_WORD = 2;

    private final SearchKey start;
    private final @Nullable SearchKey end;

    /** The permutation, then for each slot the two words of the key's prefix and the address. */
    private final long[] words = new long[1 + CAPACITY * WORDS_PER_SLOT];

    Leaf(SearchKey start, @Nullable SearchKey end) {
        this.start = start;
        this.end = end;
    }

    static int getKeyCount(long permutation) {
        return (int) permutation & FIELD_MASK;
    }

    SearchKey getStart() {
        return start;
    }

    /** Returns the exclusive end of the range, or null for the last leaf. */
    @Nullable
    SearchKey getEnd() {
        return end;
    }

    long getPermutation() {
        return (long) WORD.getAcquire(words, 0);
    }

    long getAddress(long permutation, int rank) {
        return (long) WORD.getAcquire(words, getWordIndex(permutation, rank) + ADDRESS_WORD);
    }

    /**
     * Returns the rank of {@code key}, or the bitwise complement of the rank at which it would be inserted. The prefixes
     * are counted linearly, which overlaps the CPU cache misses that a binary search would take one after another.
     */
    int findRank(long permutation, SearchKey key, EntryArena arena) {
        int lowerCount = 0;
        int equalCount = 0;
        int endIndex = 1 + WORDS_PER_SLOT * getKeyCount(permutation);
        for (int wordIndex = 1; wordIndex < endIndex; wordIndex += WORDS_PER_SLOT) {
            int order = key.comparePrefix(words[wordIndex], words[wordIndex + 1]);
            lowerCount += order > 0 ? 1 : 0;
            equalCount += order == 0 ? 1 : 0;
        }
        if (equalCount > 0 && !key.isTruncated()) {
            return lowerCount;
        }
        return searchFullKeys(permutation, key.bytes(), lowerCount, lowerCount + equalCount, arena);
    }

    void setAddress(int rank, long address) {
        WORD.setRelease(words, getWordIndex(words[0], rank) + ADDRESS_WORD, address);
    }

    void insertKey(int rank, long prefixHigh, long prefixLow, long address) {
        long permutation = words[0];
        long slot = getKeyCount(permutation);
        int shift = FIELD_BITS * (rank + 1);
        long lowerFields = permutation & ((1L << shift) - 1);
        long updated = ((permutation - lowerFields) << FIELD_BITS) | (slot << shift) | (lowerFields + 1);
        int wordIndex = getWordIndex(updated, rank);
        words[wordIndex] = prefixHigh;
        words[wordIndex + 1] = prefixLow;
        words[wordIndex + ADDRESS_WORD] = address;
        WORD.setRelease(words, 0, updated);
    }

    /** Splits in the middle, or after an ascending run, which would otherwise leave every leaf half empty. */
    int chooseSplitRank(int insertionRank) {
        boolean ascending = insertionRank > 0 && getSlot(words[0], insertionRank - 1) == CAPACITY - 1;
        return ascending ? insertionRank : CAPACITY / 2;
    }

    Leaf copyRange(int fromRank, int toRank, SearchKey copyStart, @Nullable SearchKey copyEnd) {
        var copy = new Leaf(copyStart, copyEnd);
        for (int rank = fromRank; rank < toRank; rank++) {
            int wordIndex = getWordIndex(words[0], rank);
            copy.insertKey(rank - fromRank, words[wordIndex], words[wordIndex + 1], words[wordIndex + ADDRESS_WORD]);
        }
        return copy;
    }

    private int searchFullKeys(long permutation, byte[] key, int fromRank, int toRank, EntryArena arena) {
        int lowRank = fromRank;
        int highRank = toRank;
        while (lowRank < highRank) {
            int rank = (lowRank + highRank) >>> 1;
            int order = arena.getEntry(getAddress(permutation, rank)).compareKey(key);
            if (order == 0) {
                return rank;
            } else if (order < 0) {
                lowRank = rank + 1;
            } else {
                highRank = rank;
            }
        }
        return ~lowRank;
    }

    private static int getSlot(long permutation, int rank) {
        return (int) (permutation >>> (FIELD_BITS * (rank + 1))) & FIELD_MASK;
    }

    private static int getWordIndex(long permutation, int rank) {
        return 1 + WORDS_PER_SLOT * getSlot(permutation, rank);
    }
}
