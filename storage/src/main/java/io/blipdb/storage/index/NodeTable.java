package io.blipdb.storage.index;

import java.lang.invoke.VarHandle;

/**
 * The layout of the nodes of a {@link KeyTree}. A node has 15 slots, each a key prefix and a payload: the key's
 * reference and, in an inner node, a child. Slots are filled in arrival order and never move. As in Masstree, one word,
 * the permutation, holds the key count and the slot of each rank in 4 bits each, so one store publishes an insertion.
 *
 * <p>A reader of a reused node gets wrong results, but only valid references and node ids.
 */
final class NodeTable {
    static final int CAPACITY = 15;

    private static final int FIELD_BITS = 4;
    private static final int FIELD_MASK = 0xF;
    private static final int REFERENCE_BITS = 40;

    // The words of a node follow its permutation, and those of a slot follow the high word of its prefix.
    private static final int END_WORD = 1;
    private static final int FIRST_SLOT_WORD = 2;
    private static final int LOW_WORD = 1;
    private static final int PAYLOAD_WORD = 2;
    private static final int WORDS_PER_SLOT = 3;

    private final NodePool pool;
    private final KeyResolver resolver;

    NodeTable(NodePool pool, KeyResolver resolver) {
        this.pool = pool;
        this.resolver = resolver;
    }

    static int getKeyCount(long permutation) {
        return (int) permutation & FIELD_MASK;
    }

    /** Returns an empty node whose range ends before the key of {@code endReference}. */
    int createNode(long endReference) {
        int node = pool.allocateNode();
        pool.getWords(node)[NodePool.getOffset(node)] = 0;
        setEndReference(node, endReference);
        return node;
    }

    long getPermutation(int node) {
        return readWord(node, 0);
    }

    boolean isFull(int node) {
        return getKeyCount(getPermutation(node)) == CAPACITY;
    }

    /** Returns the reference of the first key of the next node, or {@code NO_REFERENCE}. */
    long getEndReference(int node) {
        return readWord(node, END_WORD);
    }

    void setEndReference(int node, long reference) {
        writeWord(node, END_WORD, reference);
    }

    long getReference(int node, long permutation, int rank) {
        return readWord(node, getSlotWord(permutation, rank) + PAYLOAD_WORD) & ((1L << REFERENCE_BITS) - 1);
    }

    int getChild(int node, long permutation, int rank) {
        return (int) (readWord(node, getSlotWord(permutation, rank) + PAYLOAD_WORD) >>> REFERENCE_BITS);
    }

    void setChild(int node, int rank, int child) {
        long permutation = getPermutation(node);
        long payload = createPayload(getReference(node, permutation, rank), child);
        writeWord(node, getSlotWord(permutation, rank) + PAYLOAD_WORD, payload);
    }

    /** Returns the slot by which a parent refers to {@code child}. */
    NodeSlot createSeparator(int child) {
        long permutation = getPermutation(child);
        int slotWord = getSlotWord(permutation, 0);
        return new NodeSlot(
                readWord(child, slotWord),
                readWord(child, slotWord + LOW_WORD),
                createPayload(getReference(child, permutation, 0), child));
    }

    /** Returns the rank of {@code key}, or the bitwise complement of the rank at which it would be inserted. */
    int findRank(int node, long permutation, SearchKey key) {
        long[] words = pool.getWords(node);
        int offset = NodePool.getOffset(node);
        int rank = countLowerPrefixes(words, offset, permutation, key.high(), key.low());
        if (rank == getKeyCount(permutation)) {
            return ~rank;
        }
        int index = offset + getSlotWord(permutation, rank);
        if (((words[index] ^ key.high()) | (words[index + LOW_WORD] ^ key.low())) != 0) {
            return ~rank;
        }
        return key.isTruncated() ? searchFullKeys(node, permutation, key, rank) : rank;
    }

    void insertSlot(int node, int rank, NodeSlot slot) {
        long[] words = pool.getWords(node);
        int offset = NodePool.getOffset(node);
        long permutation = words[offset];
        long slotIndex = getKeyCount(permutation);
        int shift = FIELD_BITS * (rank + 1);
        long lowerFields = permutation & ((1L << shift) - 1);
        long updated = ((permutation - lowerFields) << FIELD_BITS) | (slotIndex << shift) | (lowerFields + 1);
        int index = offset + getSlotWord(updated, rank);
        VarHandle.releaseFence();
        words[index] = slot.prefixHigh();
        words[index + LOW_WORD] = slot.prefixLow();
        words[index + PAYLOAD_WORD] = slot.payload();
        VarHandle.releaseFence();
        words[offset] = updated;
    }

    /** Splits in the middle, or after an ascending run, which would otherwise leave every node half empty. */
    int chooseSplitRank(int node, int insertionRank) {
        boolean ascending = insertionRank > 0 && getSlotIndex(getPermutation(node), insertionRank - 1) == CAPACITY - 1;
        return ascending ? insertionRank : CAPACITY / 2;
    }

    int copyRange(int node, int fromRank, int toRank) {
        int copy = createNode(getEndReference(node));
        long[] words = pool.getWords(node);
        long permutation = getPermutation(node);
        for (int rank = fromRank; rank < toRank; rank++) {
            int index = NodePool.getOffset(node) + getSlotWord(permutation, rank);
            insertSlot(
                    copy,
                    rank - fromRank,
                    new NodeSlot(words[index], words[index + LOW_WORD], words[index + PAYLOAD_WORD]));
        }
        return copy;
    }

    /** Compares every slot without a branch, so that the CPU cache misses of a node overlap. */
    private static int countLowerPrefixes(long[] words, int offset, long permutation, long high, long low) {
        long lowerSlots = 0;
        for (int slotIndex = 0; slotIndex < CAPACITY; slotIndex++) {
            int index = offset + FIRST_SLOT_WORD + WORDS_PER_SLOT * slotIndex;
            long borrow = (words[index + LOW_WORD] - low) >>> (Long.SIZE - 1);
            lowerSlots |= (words[index] - high - borrow) >>> (Long.SIZE - 1) << slotIndex;
        }
        return Long.bitCount(lowerSlots & ((1L << getKeyCount(permutation)) - 1));
    }

    private int searchFullKeys(int node, long permutation, SearchKey key, int fromRank) {
        int lowRank = fromRank;
        int highRank = countLowerPrefixes(
                pool.getWords(node), NodePool.getOffset(node), permutation, key.high(), key.low() + 1);
        while (lowRank < highRank) {
            int rank = (lowRank + highRank) >>> 1;
            int order = resolver.compareKey(getReference(node, permutation, rank), key.bytes());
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

    private long readWord(int node, int wordIndex) {
        long word = pool.getWords(node)[NodePool.getOffset(node) + wordIndex];
        VarHandle.acquireFence();
        return word;
    }

    private void writeWord(int node, int wordIndex, long word) {
        VarHandle.releaseFence();
        pool.getWords(node)[NodePool.getOffset(node) + wordIndex] = word;
    }

    private static long createPayload(long reference, int child) {
        return ((long) child << REFERENCE_BITS) | reference;
    }

    private static int getSlotIndex(long permutation, int rank) {
        return (int) (permutation >>> (FIELD_BITS * (rank + 1))) & FIELD_MASK;
    }

    private static int getSlotWord(long permutation, int rank) {
        return FIRST_SLOT_WORD + WORDS_PER_SLOT * getSlotIndex(permutation, rank);
    }
}
