package io.blipdb.mysql.packet;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;

/** Reads the fields of one payload. Reading past its end is error 1835, so no length in a payload is trusted. */
public final class PayloadReader {
    private final byte[] payload;
    private int position;

    public PayloadReader(byte[] payload) {
        this.payload = payload;
    }

    public boolean hasRemaining() {
        return position < payload.length;
    }

    public int readByte() {
        return Byte.toUnsignedInt(payload[advancePosition(1)]);
    }

    /** Reads an unsigned little-endian integer. */
    public long readInteger(int sizeBytes) {
        int start = advancePosition(sizeBytes);
        long value = 0;
        for (int i = 0; i < sizeBytes; i++) {
            value |= Byte.toUnsignedLong(payload[start + i]) << (Byte.SIZE * i);
        }
        return value;
    }

    public long readLengthEncodedInteger() {
        int first = readByte();
        return switch (first) {
            case 0xFC -> readInteger(2);
            case 0xFD -> readInteger(3);
            case 0xFE -> readInteger(8);
            default -> first;
        };
    }

    public byte[] readBytes(long sizeBytes) {
        int start = advancePosition(sizeBytes);
        return Arrays.copyOfRange(payload, start, position);
    }

    public byte[] readLengthEncodedBytes() {
        return readBytes(readLengthEncodedInteger());
    }

    public byte[] readRemainingBytes() {
        return readBytes(payload.length - position);
    }

    /** Reads up to a zero byte, or up to the end of the payload: some clients omit the last terminator. */
    public byte[] readTerminatedBytes() {
        int end = position;
        while (end < payload.length && payload[end] != 0) {
            end++;
        }
        byte[] bytes = readBytes(end - position);
        position = Math.min(end + 1, payload.length);
        return bytes;
    }

    public void skipBytes(int sizeBytes) {
        advancePosition(sizeBytes);
    }

    private int advancePosition(long sizeBytes) {
        if (sizeBytes < 0 || sizeBytes > payload.length - position) {
            throw new SqlException(ErrorCode.MALFORMED_PACKET);
        }
        int start = position;
        position += (int) sizeBytes;
        return start;
    }
}
