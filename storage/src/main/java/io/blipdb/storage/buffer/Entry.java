package io.blipdb.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.ValuePrefixes;
import io.blipdb.storage.index.SearchKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in an {@link EntryArena}: the previous version's address, two lengths, the key and the value.
 * In place of a value that is in {@code spillFile}, it has the position and length there.
 */
record Entry(ByteBuffer chunk, int offset, @Nullable SpillFile spillFile) {
    private static final int KEY_LENGTH_OFFSET = 8;
    private static final int VALUE_LENGTH_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int TOMBSTONE_LENGTH = -1;
    private static final int SPILLED_LENGTH = -2;
    private static final int SPILL_REFERENCE_BYTES = Long.BYTES + Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    static final int SHORT_ENTRY_BYTES = 40;
    private static final int MAX_PREFETCHED_BYTES = 1024;

    static int computeSizeBytes(Mutation mutation) {
        return HEADER_BYTES + mutation.key().length + (mutation instanceof Mutation.Put put ? put.length() : 0);
    }

    static int computeSpilledSizeBytes(Mutation.Put put) {
        return HEADER_BYTES + put.key().length + SPILL_REFERENCE_BYTES;
    }

    void writeSpilledPut(Mutation.Put put, long previousAddress) {
        writeKey(put.key(), previousAddress);
        chunk.putInt(offset + VALUE_LENGTH_OFFSET, SPILLED_LENGTH);
        chunk.putLong(getValueOffset(), requireNonNull(spillFile).appendValue(put));
        chunk.putInt(getValueOffset() + Long.BYTES, put.length());
    }

    void writeMutation(Mutation mutation, long previousAddress) {
        writeKey(mutation.key(), previousAddress);
        if (mutation instanceof Mutation.Put put) {
            chunk.putInt(offset + VALUE_LENGTH_OFFSET, put.length());
            chunk.put(getValueOffset(), put.buffer(), put.offset(), put.length());
        } else {
            chunk.putInt(offset + VALUE_LENGTH_OFFSET, TOMBSTONE_LENGTH);
        }
    }

    long getPreviousAddress() {
        return chunk.getLong(offset);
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
            long difference = Long.reverseBytes(chunk.getLong(offset + HEADER_BYTES + index))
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
        return index < getKeyLength() ? chunk.get(offset + HEADER_BYTES + index) & 0xFF : -1;
    }

    /** Loads the header and a short key into the CPU cache. The caller must store the meaningless result. */
    int prefetchKey() {
        return chunk.get(offset) + chunk.get(Math.min(offset + SHORT_ENTRY_BYTES, ChunkPool.CHUNK_BYTES) - 1);
    }

    /** Loads the rest of the entry, as far as the CPU's own prefetcher would not. The caller must store the result. */
    int prefetchValue() {
        int endOffset = offset + Math.min(getSizeBytes(), MAX_PREFETCHED_BYTES);
        int sum = chunk.get(endOffset - 1);
        for (int index = offset + CACHE_LINE_BYTES; index < endOffset; index += CACHE_LINE_BYTES) {
            sum += chunk.get(index);
        }
        return sum;
    }

    byte[] copyKey() {
        return copyBytes(offset + HEADER_BYTES, getKeyLength());
    }

    byte[] copyValue() {
        return copyValue(isSpilled() ? getSpilledLength() : getValueLength());
    }

    byte[] copyValuePrefix() {
        return copyValue(ValuePrefixes.computePrefixLength(isSpilled() ? getSpilledLength() : getValueLength()));
    }

    Mutation toMutation() {
        return isTombstone() ? new Mutation.Delete(copyKey()) : new Mutation.Put(copyKey(), copyValue());
    }

    private byte[] copyValue(int length) {
        int valueOffset = getValueOffset();
        return isSpilled()
                ? requireNonNull(spillFile).readValue(chunk.getLong(valueOffset), length)
                : copyBytes(valueOffset, length);
    }

    private byte[] copyBytes(int startOffset, int length) {
        byte[] bytes = new byte[length];
        chunk.get(startOffset, bytes);
        return bytes;
    }

    private void writeKey(byte[] key, long previousAddress) {
        chunk.putLong(offset, previousAddress);
        chunk.putInt(offset + KEY_LENGTH_OFFSET, key.length);
        chunk.put(offset + HEADER_BYTES, key, 0, key.length);
    }

    private int getSpilledLength() {
        return chunk.getInt(getValueOffset() + Long.BYTES);
    }

    private int getKeyLength() {
        return chunk.getInt(offset + KEY_LENGTH_OFFSET);
    }

    private int getValueOffset() {
        return offset + HEADER_BYTES + getKeyLength();
    }

    private int getValueLength() {
        return chunk.getInt(offset + VALUE_LENGTH_OFFSET);
    }
}
