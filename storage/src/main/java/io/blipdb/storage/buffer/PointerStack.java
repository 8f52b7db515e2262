package io.blipdb.storage.buffer;

import java.util.Arrays;

/** The subtrees and leaves of a {@link KeyTrie} that a traversal has yet to visit, the next one on top. */
final class PointerStack {
    private static final long[] NO_POINTERS = {};

    private long[] pointers = NO_POINTERS;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    int getSize() {
        return size;
    }

    long getPointer(int index) {
        return pointers[index];
    }

    void clear() {
        size = 0;
    }

    long pop() {
        return pointers[--size];
    }

    /** Ignores an empty pointer. */
    void push(long pointer) {
        reserveCapacity(1);
        pushUnchecked(pointer);
    }

    /** Pushes the children from {@code minSymbol} to {@code maxSymbol}, both inclusive. */
    void pushChildren(KeyTrie trie, long node, int minSymbol, int maxSymbol, boolean reverse) {
        reserveCapacity(maxSymbol - minSymbol + 1);
        for (int offset = 0; offset <= maxSymbol - minSymbol; offset++) {
            pushUnchecked(trie.getChild(node, reverse ? minSymbol + offset : maxSymbol - offset));
        }
    }

    /** Has no branch, because the occupied slots of a node are unpredictable. */
    private void pushUnchecked(long pointer) {
        pointers[size] = pointer;
        size += (int) ((pointer | -pointer) >>> (Long.SIZE - 1));
    }

    private void reserveCapacity(int addedCount) {
        if (size + addedCount > pointers.length) {
            pointers = Arrays.copyOf(pointers, 2 * size + KeyTrie.SLOT_COUNT + 4);
        }
    }
}
