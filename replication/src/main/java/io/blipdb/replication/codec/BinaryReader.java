package io.blipdb.replication.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.blipdb.storage.Varints;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads the output of a {@link BinaryWriter}. Malformed input throws {@link IllegalArgumentException} or {@link
 * BufferUnderflowException}, and never allocates out of proportion to its length.
 */
public final class BinaryReader {
    private final byte[] bytes;
    private int position;

    public BinaryReader(byte[] bytes) {
        this(bytes, 0);
    }

    public BinaryReader(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.position = offset;
    }

    /** Reads the version byte that starts the format named {@code formatName}, and rejects any other version. */
    public void requireVersion(String formatName, int expectedVersion) {
        int version = readByte();
        if (version != expectedVersion) {
            throw new IllegalArgumentException("The %s has format version %d, but this release reads version %d"
                    .formatted(formatName, version, expectedVersion));
        }
    }

    public boolean hasRemaining() {
        return position < bytes.length;
    }

    public int readByte() {
        return Byte.toUnsignedInt(bytes[skipBytes(1)]);
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public long readLong() {
        return ByteBuffer.wrap(bytes).getLong(skipBytes(Long.BYTES));
    }

    public long readVarint() {
        int first = readByte();
        return first < 0x80 ? first : readVarintAfter(first);
    }

    public int readVarintAsInt() {
        return Ints.checkedCast(readVarint());
    }

    /** Reads a one-byte index into {@code constants}. */
    public <T> T readConstant(List<T> constants) {
        int index = readByte();
        checkArgument(index < constants.size(), "Unknown constant index %s", index);
        return constants.get(index);
    }

    /** Reads a count of bytes or elements, which cannot exceed the remaining input. */
    public int readLength() {
        int length = readVarintAsInt();
        checkArgument(
                length >= 0 && length <= bytes.length - position, "Length %s exceeds the remaining input", length);
        return length;
    }

    /** Skips {@code length} bytes, and returns the offset of the first. */
    public int skipBytes(int length) {
        if (length < 0 || length > bytes.length - position) {
            throw new BufferUnderflowException();
        }
        int offset = position;
        position += length;
        return offset;
    }

    public byte[] readArray() {
        int offset = skipBytes(readLength());
        return Arrays.copyOfRange(bytes, offset, position);
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        int elementCount = readLength();
        List<T> elements = new ArrayList<>(elementCount);
        for (int index = 0; index < elementCount; index++) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    private long readVarintAfter(int firstByte) {
        long value = firstByte & 0x7FL;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IllegalArgumentException("A varint exceeds " + Varints.MAX_VARINT_BYTES + " bytes");
    }
}
