package io.blipdb.replication.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads the output of a {@link BinaryWriter}. Malformed input throws {@link IllegalArgumentException} or {@link
 * java.nio.BufferUnderflowException}, and never allocates out of proportion to its length.
 */
public final class BinaryReader {
    private final ByteBuffer buffer;

    public BinaryReader(byte[] bytes) {
        this(bytes, 0);
    }

    public BinaryReader(byte[] bytes, int offset) {
        buffer = ByteBuffer.wrap(bytes, offset, bytes.length - offset);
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
        return buffer.hasRemaining();
    }

    public int readByte() {
        return Byte.toUnsignedInt(buffer.get());
    }

    public long readLong() {
        return buffer.getLong();
    }

    public long readVarint() {
        return Varints.readVarint(buffer);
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
        checkArgument(length >= 0 && length <= buffer.remaining(), "Length %s exceeds the remaining input", length);
        return length;
    }

    /** Skips {@code length} bytes, and returns the offset of the first. */
    public int skipBytes(int length) {
        int offset = buffer.position();
        buffer.position(offset + length);
        return offset;
    }

    public byte[] readArray() {
        byte[] array = new byte[readLength()];
        buffer.get(array);
        return array;
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        int elementCount = readLength();
        List<T> elements = new ArrayList<>(elementCount);
        for (int index = 0; index < elementCount; index++) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
