package io.blipdb.storage;

import java.util.Arrays;

/** One change to a {@link Store}. The arrays are shared, not copied. */
public sealed interface Mutation {
    /** Returns the changed key, or the inclusive start of the changed range. */
    byte[] key();

    /** Sets {@code key} to a slice of {@code buffer}, so that values need no copy out of a log entry. */
    record Put(byte[] key, byte[] buffer, int offset, int length) implements Mutation {
        public Put(byte[] key, byte[] value) {
            this(key, value, 0, value.length);
        }

        public byte[] copyValue() {
            return Arrays.copyOfRange(buffer, offset, offset + length);
        }
    }

    record Delete(byte[] key) implements Mutation {}

    /** Deletes from {@code key} (inclusive) to {@code end} (exclusive). */
    record DeleteRange(byte[] key, byte[] end) implements Mutation {}
}
