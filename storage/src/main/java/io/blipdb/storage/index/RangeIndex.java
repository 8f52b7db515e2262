package io.blipdb.storage.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write B+tree from the start of a key range to a value. One thread at a time writes, and readers never wait.
 * A search returns a result that was current at some instant during the call.
 */
public final class RangeIndex<V> {
    private static final int MAX_CHILD_COUNT = 32;

    private final Class<V> valueType;
    private volatile IndexNode root;

    /** Maps the smallest key to {@code firstValue}, so that every search has a result. */
    public RangeIndex(Class<V> valueType, V firstValue) {
        this.valueType = valueType;
        this.root = new IndexNode(SearchKey.EMPTY, firstValue);
    }

    /** Returns the value with the greatest start at or before {@code key}. */
    public V findFloor(SearchKey key) {
        return findValue(key, true);
    }

    /** Returns the value with the greatest start before {@code key}, or the first value. */
    public V findLower(SearchKey key) {
        return findValue(key, false);
    }

    /** Returns the smallest start after {@code key}. */
    public @Nullable SearchKey findHigherStart(SearchKey key) {
        SearchKey higher = null;
        for (Object child = root; child instanceof IndexNode node; ) {
            int index = node.findChildIndex(key, true);
            if (index + 1 < node.getChildCount()) {
                higher = node.getKey(index + 1);
            }
            child = node.getChild(index);
        }
        return higher;
    }

    /** Returns the values in key order. */
    public List<V> listValues() {
        List<V> values = new ArrayList<>();
        collectValues(root, values);
        return values;
    }

    public void putValue(SearchKey start, V value) {
        IndexNode updated = putValue(root, start, value);
        if (updated != null) {
            boolean overflow = updated.getChildCount() > MAX_CHILD_COUNT;
            root = overflow ? splitChild(new IndexNode(SearchKey.EMPTY, updated), 0, updated) : updated;
        }
    }

    private V findValue(SearchKey key, boolean inclusive) {
        Object child = root;
        while (child instanceof IndexNode node) {
            child = node.getChild(node.findChildIndex(key, inclusive));
        }
        return valueType.cast(child);
    }

    private void collectValues(Object child, List<V> values) {
        if (child instanceof IndexNode node) {
            for (int index = 0; index < node.getChildCount(); index++) {
                collectValues(node.getChild(index), values);
            }
        } else {
            values.add(valueType.cast(child));
        }
    }

    /** Returns the unpublished copy that replaces {@code node}, or null if {@code node} was updated in place. */
    private static @Nullable IndexNode putValue(IndexNode node, SearchKey start, Object value) {
        int index = node.findChildIndex(start, true);
        if (node.getChild(index) instanceof IndexNode child) {
            IndexNode updated = putValue(child, start, value);
            if (updated != null && updated.getChildCount() > MAX_CHILD_COUNT) {
                return splitChild(node, index, updated);
            } else if (updated != null) {
                node.setChild(index, updated);
            }
        } else if (node.getKey(index).isBefore(start)) {
            return node.copyWithChild(index + 1, start, value);
        } else {
            node.setChild(index, value);
        }
        return null;
    }

    private static IndexNode splitChild(IndexNode parent, int index, IndexNode child) {
        int middleIndex = child.getChildCount() / 2;
        IndexNode right = child.copyRange(middleIndex, child.getChildCount());
        IndexNode copy = parent.copyWithChild(index + 1, right.getKey(0), right);
        copy.setChild(index, child.copyRange(0, middleIndex));
        return copy;
    }
}
