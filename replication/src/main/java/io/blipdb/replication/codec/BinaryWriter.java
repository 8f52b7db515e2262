package io.blipdb.replication.codec;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** A growable buffer of big-endian integers, varints and length-prefixed arrays. */
public final class BinaryWriter {
    private byte[] bytes;
    private int position;

    public BinaryWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    @CanIgnoreReturnValue
    public BinaryWriter writeByte(int value) {
        reserveBytes(1)[position++] = (byte) value;
        return this;
    }

    @CanIgnoreReturnValue
    public BinaryWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    @CanIgnoreReturnValue
    public BinaryWriter writeLong(long value) {
        ByteBuffer.wrap(reserveBytes(Long.BYTES)).putLong(position, value);
        position += Long.BYTES;
        return this;
    }

    @CanIgnoreReturnValue
    public BinaryWriter writeVarint(long value) {
        position = Varints.writeVarint(reserveBytes(Varints.computeVarintBytes(value)), position, value);
        return this;
    }

    @CanIgnoreReturnValue
    public BinaryWriter writeArray(byte[] array) {
        return writeVarint(array.length).writeBytes(array, array.length);
    }

    /** Writes the first {@code length} bytes of {@code source}, without a length prefix. */
    @CanIgnoreReturnValue
    public BinaryWriter writeBytes(byte[] source, int length) {
        System.arraycopy(source, 0, reserveBytes(length), position, length);
        position += length;
        return this;
    }

    public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
        writeVarint(elements.size());
        elements.forEach(elementWriter);
    }

    public int getSizeBytes() {
        return position;
    }

    /** Returns the current backing array, whose first {@link #getSizeBytes()} bytes never change. */
    public byte[] getBackingArray() {
        return bytes;
    }

    /** Returns the size of {@code array} after {@link #writeArray}. */
    public static int computeArrayBytes(byte[] array) {
        return Varints.computeVarintBytes(array.length) + array.length;
    }

    /** Copies nothing if exactly the expected bytes were written. */
    public byte[] toByteArray() {
        return position == bytes.length ? bytes : Arrays.copyOf(bytes, position);
    }

    private byte[] reserveBytes(int byteCount) {
        if (bytes.length - position < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.max(position + byteCount, bytes.length + bytes.length / 2));
        }
        return bytes;
    }
}
