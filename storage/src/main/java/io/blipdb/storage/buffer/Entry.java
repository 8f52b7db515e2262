package io.blipdb.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.ValuePrefixes;
import io.blipdb.storage.index.SearchKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in an {@link EntryArena}: the previous version's address, two lengths, the key and the value.
 * In place of a value that is in {@code spillFile}, it has the position and length there.
 */
record Entry(byte[] chunk, int offset, @Nullable SpillFile spillFile) {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int KEY_LENGTH_OFFSET = 8;
    private static final int VALUE_LENGTH_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int TOMBSTONE_LENGTH = -1;
    private static final int SPILLED_LENGTH = -2;
    private static final int SPILL_REFERENCE_BYTES = Long.BYTES + Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int SHORT_ENTRY_BYTES = 40;
    private static final int MAX_PREFETCHED_BYTES = 1024;

    static int computeSizeBytes(Mutation mutation) {
        return HEADER_BYTES + mutation.key().length + (mutation instanceof Mutation.Put put ? put.length() : 0);
    }

    static int computeSpilledSizeBytes(Mutation.Put put) {
        return HEADER_BYTES + put.key().length + SPILL_REFERENCE_BYTES;
    }

    void writeSpilledPut(Mutation.Put put, long previousAddress) {
        writeKey(put.key(), previousAddress);
        INT_VIEW.set(chunk, offset + VALUE_LENGTH_OFFSET, SPILLED_LENGTH);
        LONG_VIEW.set(chunk, getValueOffset(), requireNonNull(spillFile).appendValue(put));
        INT_VIEW.set(chunk, getValueOffset() + Long.BYTES, put.length());
    }

    void writeMutation(Mutation mutation, long previousAddress) {
        writeKey(mutation.key(), previousAddress);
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
        return getValueOffset() - offset + (isSpilled() ? SPILL_REFERENCE_BYTES : Math.max(0, getValueLength()));
    }

    /** Returns the size of the entry together with a spilled value. */
    int getLoadedSizeBytes() {
        return getSizeBytes() + (isSpilled() ? getSpilledLength() : 0);
    }

    boolean isSpilled() {
        return getValueLength() == SPILLED_LENGTH;
    }

    boolean isTombstone() {
        return getValueLength() == TOMBSTONE_LENGTH;
    }

    /** Returns a negative number if this entry's key precedes {@code key}. */
    int compareKey(byte[] key) {
        int index = findMismatchIndex(key);
        return index < 0 ? 0 : getKeyByte(index) - (index < key.length ? key[index] & 0xFF : -1);
    }

    /** Like {@link Arrays#mismatch}, whose call costs more than the comparison of a key of a few words. */
    int findMismatchIndex(byte[] key) {
        int keyLength = getKeyLength();
        int commonLength = Math.min(keyLength, key.length);
        for (int index = 0; index < commonLength; index += Long.BYTES) {
            long difference = SearchKey.readPaddedLong(chunk, offset + HEADER_BYTES + index)
                    ^ SearchKey.readPaddedLong(key, index);
            int mismatchIndex = index + Long.numberOfLeadingZeros(difference) / Byte.SIZE;
            if (difference != 0 && mismatchIndex < commonLength) {
                return mismatchIndex;
            }
        }
        return keyLength == key.length ? -1 : commonLength;
    }

    /** Returns an unsigned byte of the key, or -1 beyond its end. */
    int getKeyByte(int index) {
        return index < getKeyLength() ? chunk[offset + HEADER_BYTES + index] & 0xFF : -1;
    }

    /** Loads the header and a short key into the CPU cache. The caller must store the meaningless result. */
    int prefetchKey() {
        return chunk[offset] + chunk[Math.min(offset + SHORT_ENTRY_BYTES, chunk.length) - 1];
    }

    /** Loads the rest of the entry, as far as the CPU's own prefetcher would not. The caller must store the result. */
    int prefetchValue() {
        int endOffset = offset + Math.min(getSizeBytes(), MAX_PREFETCHED_BYTES);
        int sum = chunk[endOffset - 1];
        for (int index = offset + CACHE_LINE_BYTES; index < endOffset; index += CACHE_LINE_BYTES) {
            sum += chunk[index];
        }
        return sum;
    }

    byte[] copyKey() {
        return Arrays.copyOfRange(chunk, offset + HEADER_BYTES, getValueOffset());
    }

    byte[] copyValue() {
        return copyValue(isSpilled() ? getSpilledLength() : getValueLength());
    }

    byte[] copyValuePrefix() {
        return copyValue(ValuePrefixes.computePrefixLength(isSpilled() ? getSpilledLength() : getValueLength()));
    }

    Mutation toMutation() {
        if (isSpilled()) {
            return new Mutation.Put(copyKey(), copyValue());
        }
        return isTombstone()
                ? new Mutation.Delete(copyKey())
                : new Mutation.Put(copyKey(), chunk, getValueOffset(), getValueLength());
    }

    private byte[] copyValue(int length) {
        int valueOffset = getValueOffset();
        return isSpilled()
                ? requireNonNull(spillFile).readValue((long) LONG_VIEW.get(chunk, valueOffset), length)
                : Arrays.copyOfRange(chunk, valueOffset, valueOffset + length);
    }

    private void writeKey(byte[] key, long previousAddress) {
        LONG_VIEW.set(chunk, offset, previousAddress);
        INT_VIEW.set(chunk, offset + KEY_LENGTH_OFFSET, key.length);
        System.arraycopy(key, 0, chunk, offset + HEADER_BYTES, key.length);
    }

    private int getSpilledLength() {
        return (int) INT_VIEW.get(chunk, getValueOffset() + Long.BYTES);
    }

    private int getKeyLength() {
        return (int) INT_VIEW.get(chunk, offset + KEY_LENGTH_OFFSET);
    }

    private int getValueOffset() {
        return offset + HEADER_BYTES + getKeyLength();
    }

    private int getValueLength() {
        return (int) INT_VIEW.get(chunk, offset + VALUE_LENGTH_OFFSET);
    }
}
