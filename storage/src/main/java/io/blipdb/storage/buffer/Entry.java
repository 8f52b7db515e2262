package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.ValuePrefixes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One version of a key in an {@link EntryArena}: the previous version's address, two lengths, the key and the value.
 */
record Entry(byte[] chunk, int offset) {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int KEY_LENGTH_OFFSET = 8;
    private static final int VALUE_LENGTH_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int TOMBSTONE_LENGTH = -1;

    static int computeSizeBytes(Mutation mutation) {
        return HEADER_BYTES + mutation.key().length + (mutation instanceof Mutation.Put put ? put.length() : 0);
    }

    void writeMutation(Mutation mutation, long previousAddress) {
        byte[] key = mutation.key();
        LONG_VIEW.set(chunk, offset, previousAddress);
        INT_VIEW.set(chunk, offset + KEY_LENGTH_OFFSET, key.length);
        System.arraycopy(key, 0, chunk, offset + HEADER_BYTES, key.length);
        if (mutation instanceof Mutation.Put put) {
            INT_VIEW.set(chunk, offset + VALUE_LENGTH_OFFSET, put.length());
            System.arraycopy(put.buffer(), put.offset(), chunk, getValueOffset(), put.length());
        } else {
            INT_VIEW.set(chunk, offset + VALUE_LENGTH_OFFSET, TOMBSTONE_LENGTH);
        }
    }

    long getPreviousAddress() {
        return (long) LONG_VIEW.get(chunk, offset);
    }

    int getSizeBytes() {
        return getValueOffset() - offset + Math.max(0, getValueLength());
    }

    boolean isTombstone() {
        return getValueLength() == TOMBSTONE_LENGTH;
    }

    /** Returns a negative number if this entry's key precedes {@code key}. */
    int compareKey(byte[] key) {
        return Arrays.compareUnsigned(chunk, offset + HEADER_BYTES, getValueOffset(), key, 0, key.length);
    }

    byte[] copyKey() {
        return Arrays.copyOfRange(chunk, offset + HEADER_BYTES, getValueOffset());
    }

    byte[] copyValue() {
        int valueOffset = getValueOffset();
        return Arrays.copyOfRange(chunk, valueOffset, valueOffset + getValueLength());
    }

    byte[] copyValuePrefix() {
        int valueOffset = getValueOffset();
        return Arrays.copyOfRange(
                chunk, valueOffset, valueOffset + ValuePrefixes.computePrefixLength(getValueLength()));
    }

    Mutation toMutation() {
        return isTombstone()
                ? new Mutation.Delete(copyKey())
                : new Mutation.Put(copyKey(), chunk, getValueOffset(), getValueLength());
    }

    private int getValueOffset() {
        return offset + HEADER_BYTES + (int) INT_VIEW.get(chunk, offset + KEY_LENGTH_OFFSET);
    }

    private int getValueLength() {
        return (int) INT_VIEW.get(chunk, offset + VALUE_LENGTH_OFFSET);
    }
}
