package io.blipdb.replication;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key with value semantics. */
public record RowKey(byte[] bytes, int hash) implements Comparable<RowKey> {
    public RowKey(byte[] bytes) {
        this(bytes, Keys.hashKey(bytes));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public int compareTo(RowKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }
}
