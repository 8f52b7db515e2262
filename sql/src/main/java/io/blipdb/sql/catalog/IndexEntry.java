package io.blipdb.sql.catalog;

import java.util.Arrays;

/** An entry of a secondary index; see {@link IndexLayout}. */
public record IndexEntry(byte[] key, byte[] value) {
    /** Returns whether another row could produce the same key, so that writing it needs a uniqueness check. */
    public boolean isUnique() {
        return value.length > 0;
    }

    public boolean hasSameBytes(IndexEntry other) {
        return Arrays.equals(key, other.key) && Arrays.equals(value, other.value);
    }
}
