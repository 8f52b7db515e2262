package io.blipdb.sql.type.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;

/** A growable byte array. Unlike {@code ByteArrayOutputStream}, it takes no lock and writes a word at a time. */
public final class ByteWriter {
    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int INITIAL_SCRATCH_BYTES = 1024;
    private static final int MAX_SCRATCH_BYTES = 16 * 1024;
    private static final ThreadLocal<ByteWriter> SCRATCH =
            ThreadLocal.withInitial(() -> new ByteWriter(INITIAL_SCRATCH_BYTES));

    private byte[] bytes;
    private int size;

    public ByteWriter(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    /**
     * Returns an empty writer for about {@code expectedBytes}, which is valid until the thread's next call. It is usually
     * the same one, so that only the result of {@link #takeBytes} is allocated.
     */
    public static ByteWriter getScratch(int expectedBytes) {
        if (expectedBytes > MAX_SCRATCH_BYTES) {
            return new ByteWriter(expectedBytes);
        }
        ByteWriter scratch = SCRATCH.get();
        scratch.clear();
        return scratch;
    }

    public int getSize() {
        return size;
    }

    public void writeByte(int value) {
        reserveBytes(1);
        bytes[size++] = (byte) value;
    }

    /** Appends the low {@code byteCount} bytes of {@code value}, most significant first. */
    public void writeLong(long value, int byteCount) {
        reserveBytes(Long.BYTES);
        BIG_ENDIAN_LONG.set(bytes, size, value << (Long.SIZE - byteCount * Byte.SIZE));
        size += byteCount;
    }

    public void writeBytes(byte[] source, int from, int to) {
        reserveBytes(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
    }

    void invertFrom(int offset) {
        for (int i = offset; i < size; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }

    /** Discards the contents, and the space of a large value. */
    public void clear() {
        size = 0;
        if (bytes.length > MAX_SCRATCH_BYTES) {
            bytes = new byte[INITIAL_SCRATCH_BYTES];
        }
    }

    /** Returns the contents, and clears the writer. */
    public byte[] takeBytes() {
        byte[] contents = toByteArray();
        clear();
        return contents;
    }

    public void writeTo(MessageDigest digest) {
        digest.update(bytes, 0, size);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(size + byteCount + Long.BYTES, bytes.length * 2));
        }
    }
}
