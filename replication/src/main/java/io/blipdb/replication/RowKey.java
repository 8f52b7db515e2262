package io.blipdb.replication;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key with value semantics. */
public record RowKey(byte[] bytes, int hash) implements Comparable<RowKey> {
    /**
     * A CRC and HashMap's own spreading are both linear, and together put 100,000 consecutive ids into 8,192 buckets.
     */
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    public RowKey(byte[] bytes) {
        this(bytes, Keys.hashKey(bytes) * HASH_MULTIPLIER);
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
