package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;
import static io.blipdb.storage.buffer.KeyTrie.EMPTY;
import static io.blipdb.storage.buffer.KeyTrie.NO_MISMATCH;
import static io.blipdb.storage.buffer.KeyTrie.SLOT_COUNT;
import static io.blipdb.storage.buffer.KeyTrie.getPosition;
import static io.blipdb.storage.buffer.KeyTrie.getSymbol;
import static io.blipdb.storage.buffer.KeyTrie.isNode;

import java.util.Arrays;

/**
 * Iterates over a range of a {@link KeyTrie}, and sees at least the writes that ended before its first step. It takes
 * the trie as an argument of each step, so that an idle cursor does not keep the trie in the heap.
 */
final class TrieCursor {
    private final byte[] from;
    private final byte[] to;
    private final boolean reverse;
    private final PointerStack pending = new PointerStack();
    private boolean started;
    private long lastLeaf;

    /** Java has no prefetch, and the compiler removes a load whose result is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchResult;

    /** The range is from {@code from} (inclusive) to {@code to} (exclusive). */
    TrieCursor(byte[] from, byte[] to, boolean reverse) {
        this.from = from;
        this.to = to;
        this.reverse = reverse;
    }

    boolean isReverse() {
        return reverse;
    }

    /** Returns the address of an entry of the next key, or {@code NO_ADDRESS} at the end. */
    long findNextAddress(KeyTrie trie) {
        if (!started) {
            started = true;
            if (Arrays.compareUnsigned(from, to) < 0) {
                seekStart(trie);
            }
        }
        while (!pending.isEmpty()) {
            long pointer = pending.pop();
            if (isNode(pointer)) {
                pushChildren(trie, pointer, 0, SLOT_COUNT - 1);
            } else if (isWithinLimit(trie.getEntry(pointer))) {
                lastLeaf = pointer;
                return KeyTrie.getAddress(pointer);
            } else {
                pending.clear();
            }
        }
        return NO_ADDRESS;
    }

    /** Makes the next step repeat the address that the last step has returned. */
    void unreadAddress() {
        pending.push(lastLeaf);
    }

    private boolean isWithinLimit(Entry entry) {
        return reverse ? entry.compareKey(from) >= 0 : entry.compareKey(to) < 0;
    }

    private void seekStart(KeyTrie trie) {
        byte[] start = reverse ? to : from;
        int rangePosition = KeyTrie.findMismatchPosition(from, to);
        long pointer = trie.getRoot();
        while (isNode(pointer) && getPosition(pointer) < rangePosition) {
            pointer = trie.getChild(pointer, getSymbol(start, getPosition(pointer)));
        }
        if (pointer == EMPTY) {
            return;
        }
        long closest = trie.findClosestLeaf(pointer, start);
        int position = trie.findMismatchPosition(closest, start);
        if (position < rangePosition) {
            return;
        }
        while (isNode(pointer) && getPosition(pointer) <= position) {
            int symbol = getSymbol(start, getPosition(pointer));
            boolean isLimited = getPosition(pointer) == rangePosition;
            if (reverse) {
                pushChildren(trie, pointer, isLimited ? getSymbol(from, rangePosition) : 0, symbol - 1);
            } else {
                pushChildren(trie, pointer, symbol + 1, isLimited ? getSymbol(to, rangePosition) : SLOT_COUNT - 1);
            }
            if (getPosition(pointer) == position) {
                return;
            }
            pointer = trie.getChild(pointer, symbol);
        }
        // All keys of this subtree lie on the same side of the start as the closest one.
        boolean isBeforeStart =
                position != NO_MISMATCH && trie.getSymbol(closest, position) < getSymbol(start, position);
        if (isBeforeStart == reverse) {
            pending.push(pointer);
        }
    }

    /** The entries of neighbouring keys are scattered, so their CPU cache misses are overlapped. */
    private void pushChildren(KeyTrie trie, long node, int minSymbol, int maxSymbol) {
        int startIndex = pending.getSize();
        pending.pushChildren(trie, node, minSymbol, maxSymbol, reverse);
        long sum = 0;
        for (int index = startIndex; index < pending.getSize(); index++) {
            long pointer = pending.getPointer(index);
            sum += isNode(pointer) ? 0 : trie.getEntry(pointer).prefetchKey();
        }
        prefetchResult = sum;
    }
}
