package io.blipdb.sql.executor.operator;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable multimap from join keys to rows. Each bucket is a chain of row indexes in insertion order. The chains
 * are linked once all rows are known, so unlike a {@code HashMap} the table never rehashes, compares no keys while it
 * is built, and allocates no object per entry.
 */
final class JoinHashTable {
    static final int NO_INDEX = -1;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final List<Object> keys;
    private final List<@Nullable Object[]> rows;
    private final int[] hashes;
    private final int[] firstIndexes;
    private final int[] nextIndexes;

    static final class Builder {
        private final List<Object> keys = new ArrayList<>();
        private final List<@Nullable Object[]> rows = new ArrayList<>();
        private int[] hashes = new int[16];

        void addRow(Object key, @Nullable Object[] row) {
            hashes = Ints.ensureCapacity(hashes, rows.size() + 1, rows.size());
            hashes[rows.size()] = computeHash(key);
            keys.add(key);
            rows.add(row);
        }

        /** Moves the rows that were added so far to {@code target}. */
        void moveRows(KeyedRows target) {
            for (int index = 0; index < rows.size(); index++) {
                target.addRow(keys.get(index), rows.get(index));
            }
            keys.clear();
            rows.clear();
        }

        JoinHashTable buildTable() {
            return new JoinHashTable(this);
        }
    }

    private JoinHashTable(Builder builder) {
        this.keys = builder.keys;
        this.rows = builder.rows;
        this.hashes = builder.hashes;
        this.firstIndexes = new int[IntMath.ceilingPowerOfTwo(rows.size() + 1)];
        this.nextIndexes = new int[rows.size()];
        Arrays.fill(firstIndexes, NO_INDEX);
        for (int index = rows.size() - 1; index >= 0; index--) {
            int bucket = computeBucket(hashes[index]);
            nextIndexes[index] = firstIndexes[bucket];
            firstIndexes[bucket] = index;
        }
    }

    /** Avoids {@code Long.hashCode}, under which keys that pack two small integers collide. */
    static int computeHash(Object key) {
        long bits = key instanceof Long number ? number : key.hashCode();
        return (int) ((bits * GOLDEN_RATIO) >>> Integer.SIZE);
    }

    /** Returns the index of the first row in the bucket of {@code hash}, or {@link #NO_INDEX}. */
    int getFirstIndex(int hash) {
        return firstIndexes[computeBucket(hash)];
    }

    /** Returns the index of the row that follows {@code index} in its bucket, or {@link #NO_INDEX}. */
    int getNextIndex(int index) {
        return nextIndexes[index];
    }

    boolean hasKeyAt(int index, int hash, Object key) {
        return hashes[index] == hash && keys.get(index).equals(key);
    }

    @Nullable
    Object[] getRow(int index) {
        return rows.get(index);
    }

    /** Takes the high bits of {@code hash}, which depend on all bits of the key. */
    private int computeBucket(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * firstIndexes.length) >>> Integer.SIZE);
    }
}
