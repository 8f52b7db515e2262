package io.blipdb.storage.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** A node of a {@link RangeIndex}. Its keys are immutable; a child can be replaced atomically. */
final class IndexNode {
    private static final VarHandle CHILD = MethodHandles.arrayElementVarHandle(Object[].class);
    private static final int KEYS_PER_CACHE_LINE = 4;

    /** Two elements per key. */
    private final long[] prefixes;

    private final byte[][] keys;
    private final Object[] children;

    IndexNode(SearchKey key, Object child) {
        this(new long[] {key.high(), key.low()}, new byte[][] {key.bytes()}, new Object[] {child});
    }

    private IndexNode(long[] prefixes, byte[][] keys, Object[] children) {
        this.prefixes = prefixes;
        this.keys = keys;
        this.children = children;
    }

    int getChildCount() {
        return children.length;
    }

    SearchKey getKey(int index) {
        return new SearchKey(keys[index], prefixes[2 * index], prefixes[2 * index + 1]);
    }

    Object getChild(int index) {
        return CHILD.getAcquire(children, index);
    }

    void setChild(int index, Object child) {
        CHILD.setRelease(children, index, child);
    }

    /** Returns the index of the last key before {@code key}, or equal to it if {@code inclusive}; otherwise 0. */
    int findChildIndex(SearchKey key, boolean inclusive) {
        int minOrder = inclusive ? 0 : 1;
        int index = 0;
        // A fixed stride lets the CPU load all cache lines at once, which a binary search takes one after another.
        while (index + KEYS_PER_CACHE_LINE < children.length
                && compareKey(key, index + KEYS_PER_CACHE_LINE) >= minOrder) {
            index += KEYS_PER_CACHE_LINE;
        }
        while (index + 1 < children.length && compareKey(key, index + 1) >= minOrder) {
            index++;
        }
        return index;
    }

    IndexNode copyWithChild(int index, SearchKey key, Object child) {
        long[] newPrefixes = Arrays.copyOf(prefixes, prefixes.length + 2);
        System.arraycopy(prefixes, 2 * index, newPrefixes, 2 * index + 2, prefixes.length - 2 * index);
        newPrefixes[2 * index] = key.high();
        newPrefixes[2 * index + 1] = key.low();
        return new IndexNode(
                newPrefixes, copyWithElement(keys, index, key.bytes()), copyWithElement(children, index, child));
    }

    IndexNode copyRange(int fromIndex, int toIndex) {
        return new IndexNode(
                Arrays.copyOfRange(prefixes, 2 * fromIndex, 2 * toIndex),
                Arrays.copyOfRange(keys, fromIndex, toIndex),
                Arrays.copyOfRange(children, fromIndex, toIndex));
    }

    private int compareKey(SearchKey key, int index) {
        int order = key.comparePrefix(prefixes[2 * index], prefixes[2 * index + 1]);
        return order == 0 && key.isTruncated() ? Arrays.compareUnsigned(key.bytes(), keys[index]) : order;
    }

    private static <T> T[] copyWithElement(T[] elements, int index, T element) {
        T[] copy = Arrays.copyOf(elements, elements.length + 1);
        System.arraycopy(elements, index, copy, index + 1, elements.length - index);
        copy[index] = element;
        return copy;
    }
}
