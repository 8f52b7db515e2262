package io.blipdb.binlog.changestream.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;

/** A growable array of little-endian fields, in which consecutive events get their sizes, positions and checksums. */
public final class EventBuffer {
    public static final int HEADER_BYTES = 19;
    public static final int CHECKSUM_BYTES = 4;
    public static final int TYPE_OFFSET = 4;
    public static final int SIZE_OFFSET = 9;
    public static final int END_POSITION_OFFSET = 13;

    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final int INITIAL_BYTES = 64;
    private static final VarHandle LITTLE_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LITTLE_ENDIAN_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int sizeBytes;
    private int eventOffset;
    private long startPosition;

    public EventBuffer() {
        this(INITIAL_BYTES);
    }

    public EventBuffer(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the position in the log file of the next byte. */
    public long getPosition() {
        return startPosition + sizeBytes;
    }

    /** Discards the contents, and continues at {@code position}. */
    public void restartAt(long position) {
        startPosition = position;
        sizeBytes = 0;
        if (bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[INITIAL_BYTES];
        }
    }

    /** Returns a view of the contents, which is valid until the next change. */
    public ByteBuffer getContents() {
        return ByteBuffer.wrap(bytes, 0, sizeBytes);
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, sizeBytes);
    }

    void beginEvent(int typeCode, long epochSecond, long serverId, int flags) {
        eventOffset = sizeBytes;
        writeInteger(epochSecond, 4);
        writeInteger(typeCode, 1);
        writeInteger(serverId, 4);
        writeInteger(0, 8);
        writeInteger(flags, 2);
    }

    int getEventSizeBytes() {
        return sizeBytes - eventOffset;
    }

    void endEvent() {
        endEvent(getPosition() + CHECKSUM_BYTES, true);
    }

    void endEvent(long endPosition, boolean hasChecksum) {
        LITTLE_ENDIAN_INT.set(
                bytes, eventOffset + SIZE_OFFSET, getEventSizeBytes() + (hasChecksum ? CHECKSUM_BYTES : 0));
        LITTLE_ENDIAN_INT.set(bytes, eventOffset + END_POSITION_OFFSET, (int) endPosition);
        if (hasChecksum) {
            writeInteger(computeChecksum(bytes, eventOffset, getEventSizeBytes()), CHECKSUM_BYTES);
        }
    }

    public static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Writes the low {@code byteCount} bytes of {@code value}. */
    void writeInteger(long value, int byteCount) {
        reserveBytes(0);
        LITTLE_ENDIAN_LONG.set(bytes, sizeBytes, value);
        sizeBytes += byteCount;
    }

    void writeBigEndian(long value, int byteCount) {
        writeInteger(Long.reverseBytes(value << (Long.SIZE - byteCount * Byte.SIZE)), byteCount);
    }

    /** Writes a length-encoded integer below 2^16. */
    void writeCount(int count) {
        if (count < 0xFB) {
            writeInteger(count, 1);
        } else {
            writeInteger(0xFC | ((long) count << Byte.SIZE), 3);
        }
    }

    public void writeBytes(byte[] source) {
        reserveBytes(source.length);
        System.arraycopy(source, 0, bytes, sizeBytes, source.length);
        sizeBytes += source.length;
    }

    void writeSizedBytes(byte[] source, int lengthByteCount) {
        writeInteger(source.length, lengthByteCount);
        writeBytes(source);
    }

    private void reserveBytes(int byteCount) {
        int requiredBytes = Math.addExact(sizeBytes + Long.BYTES, byteCount);
        if (requiredBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, requiredBytes + Math.min(requiredBytes, MAX_RETAINED_BYTES / 2));
        }
    }
}
