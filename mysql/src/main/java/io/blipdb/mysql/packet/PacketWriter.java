package io.blipdb.mysql.packet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds consecutive packets in one heap array, so that a whole response reaches the socket in one write. It numbers
 * the packets and splits payloads of 16 MiB or more.
 */
public final class PacketWriter {
    public static final int HEADER_BYTES = 4;
    public static final int MAX_PAYLOAD_BYTES = 0xFF_FFFF;

    private static final VarHandle LITTLE_ENDIAN_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NO_BUFFER = {};
    private static final int MAX_CAPACITY_BYTES =
            (int) Math.min(Runtime.getRuntime().maxMemory() / 6, 1 << 30);

    private byte[] buffer = NO_BUFFER;
    private int sizeBytes;
    private int packetOffset;
    private int sequenceId;

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the id of the next packet in either direction. */
    public int getSequenceId() {
        return sequenceId & 0xFF;
    }

    public void setSequenceId(int nextSequenceId) {
        sequenceId = nextSequenceId;
    }

    public void startPacket() {
        packetOffset = reserveBytes(HEADER_BYTES);
    }

    public void endPacket() {
        int payloadBytes = sizeBytes - packetOffset - HEADER_BYTES;
        if (payloadBytes < MAX_PAYLOAD_BYTES) {
            setHeader(packetOffset, payloadBytes, sequenceId++);
        } else {
            splitPacket(payloadBytes);
        }
    }

    public void writeByte(int value) {
        int offset = reserveBytes(1);
        buffer[offset] = (byte) value;
    }

    /** Writes the low {@code byteCount} bytes of {@code value} in little-endian order. */
    public void writeInteger(long value, int byteCount) {
        setInteger(reserveBytes(byteCount), value, byteCount);
    }

    public void writeLengthEncodedInteger(long value) {
        if (value >= 0 && value < 0xFB) {
            writeByte((int) value);
        } else if (value >>> 16 == 0) {
            writeByte(0xFC);
            writeInteger(value, 2);
        } else if (value >>> 24 == 0) {
            writeByte(0xFD);
            writeInteger(value, 3);
        } else {
            writeByte(0xFE);
            writeInteger(value, 8);
        }
    }

    public void writeBytes(byte[] bytes) {
        int offset = reserveBytes(bytes.length);
        System.arraycopy(bytes, 0, buffer, offset, bytes.length);
    }

    public void writeLengthEncodedBytes(byte[] bytes) {
        writeLengthEncodedBytes(bytes, 0, bytes.length);
    }

    /** Writes the bytes {@code [from, to)} of {@code source}. */
    public void writeLengthEncodedBytes(byte[] source, int from, int to) {
        writeLengthEncodedInteger(to - from);
        int offset = reserveBytes(to - from);
        System.arraycopy(source, from, buffer, offset, to - from);
    }

    /** Sets a bit of the bitmap that starts {@code payloadOffset} bytes into the current packet. */
    public void setBit(int payloadOffset, int bitIndex) {
        buffer[packetOffset + HEADER_BYTES + payloadOffset + bitIndex / Byte.SIZE] |=
                (byte) (1 << (bitIndex % Byte.SIZE));
    }

    /**
     * Writes the non-negative {@code unscaledValue}, with {@code scale} digits after a point, as a length-encoded
     * string.
     */
    public void writeLengthEncodedDigits(long unscaledValue, int scale) {
        int digitCount = 1;
        for (long rest = unscaledValue; rest >= 10; rest /= 10) {
            digitCount++;
        }
        int length = scale == 0 ? digitCount : Math.max(digitCount, scale + 1) + 1;
        int offset = reserveBytes(1 + length);
        buffer[offset] = (byte) length;
        long rest = unscaledValue;
        for (int i = length; i > 0; i--) {
            if (scale > 0 && i == length - scale) {
                buffer[offset + i] = '.';
            } else {
                buffer[offset + i] = (byte) ('0' + rest % 10);
                rest /= 10;
            }
        }
    }

    public void writeTerminatedString(String text) {
        writeBytes(text.getBytes(UTF_8));
        writeByte(0);
    }

    /** Appends complete {@code packets} that another writer built, and renumbers them. */
    public void writePackets(byte[] packets) {
        int offset = sizeBytes;
        writeBytes(packets);
        while (offset < sizeBytes) {
            buffer[offset + 3] = (byte) sequenceId++;
            offset += HEADER_BYTES + Ints.fromBytes((byte) 0, buffer[offset + 2], buffer[offset + 1], buffer[offset]);
        }
    }

    /** Discards everything after the first {@code newSizeBytes}. */
    public void truncate(int newSizeBytes) {
        sizeBytes = newSizeBytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, sizeBytes);
    }

    /** Moves the contents to {@code target}. */
    public void drainTo(ByteBuf target) {
        target.writeBytes(buffer, 0, sizeBytes);
        sizeBytes = 0;
    }

    /** Copies the contents to the start of {@code target}. */
    public void copyTo(ByteBuffer target) {
        target.put(0, buffer, 0, sizeBytes);
    }

    public void discardPrefix(int byteCount) {
        sizeBytes -= byteCount;
        System.arraycopy(buffer, byteCount, buffer, 0, sizeBytes);
    }

    /** Returns the array of an empty writer to the pool, so that idle connections hold none. */
    public void releaseBuffer() {
        if (sizeBytes == 0 && buffer.length > 0) {
            ArrayPool.releaseArray(buffer);
            buffer = NO_BUFFER;
        }
    }

    private void splitPacket(int payloadBytes) {
        int lastIndex = payloadBytes / MAX_PAYLOAD_BYTES;
        reserveBytes(lastIndex * HEADER_BYTES);
        for (int index = lastIndex; index >= 0; index--) {
            int partBytes = index == lastIndex ? payloadBytes % MAX_PAYLOAD_BYTES : MAX_PAYLOAD_BYTES;
            int sourceOffset = packetOffset + HEADER_BYTES + index * MAX_PAYLOAD_BYTES;
            int targetOffset = sourceOffset + index * HEADER_BYTES;
            System.arraycopy(buffer, sourceOffset, buffer, targetOffset, partBytes);
            setHeader(targetOffset - HEADER_BYTES, partBytes, sequenceId + index);
        }
        sequenceId += lastIndex + 1;
    }

    private void setHeader(int offset, int payloadBytes, int packetSequenceId) {
        LITTLE_ENDIAN_INT.set(buffer, offset, (packetSequenceId << 24) | payloadBytes);
    }

    private void setInteger(int offset, long value, int byteCount) {
        for (int i = 0; i < byteCount; i++) {
            buffer[offset + i] = (byte) (value >>> (Byte.SIZE * i));
        }
    }

    private int reserveBytes(int byteCount) {
        int offset = sizeBytes;
        if (byteCount > buffer.length - offset) {
            growBuffer((long) offset + byteCount);
        }
        sizeBytes = offset + byteCount;
        return offset;
    }

    private void growBuffer(long requiredBytes) {
        if (requiredBytes > MAX_CAPACITY_BYTES) {
            throw new SqlException(ErrorCode.OUT_OF_RESOURCES, "a result row exceeds " + MAX_CAPACITY_BYTES + " bytes");
        }
        if (buffer.length == 0) {
            buffer = ArrayPool.acquireArray();
        }
        if (requiredBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, (int) Math.min(requiredBytes + requiredBytes / 2, MAX_CAPACITY_BYTES));
        }
    }
}
