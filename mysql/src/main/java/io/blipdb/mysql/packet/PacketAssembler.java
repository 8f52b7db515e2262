package io.blipdb.mysql.packet;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles payloads from a byte stream, joining split packets. Memory grows with the bytes that have arrived, never
 * with the length that a header announces.
 */
public final class PacketAssembler {
    private static final byte[] EMPTY = new byte[0];

    private final InputBudget budget;
    private byte[] payload = EMPTY;
    private int receivedBytes;
    private int announcedBytes;
    private int header;
    private int headerBytes;
    private int lastSequenceId;

    public PacketAssembler(InputBudget budget) {
        this.budget = budget;
    }

    /** Returns the sequence id of the last packet whose header was read. */
    public int getLastSequenceId() {
        return lastSequenceId;
    }

    /** Returns whether a payload has begun to arrive, and is incomplete. */
    public boolean hasPartialPayload() {
        return headerBytes > 0 || receivedBytes > 0;
    }

    /**
     * Consumes {@code input} up to the end of the next payload. Returns null if that is still incomplete.
     *
     * @throws SqlException if the payload exceeds {@code maxPayloadBytes} or the memory budget
     */
    public byte @Nullable [] readPayload(ByteBuf input, int maxPayloadBytes) {
        while (readHeader(input, maxPayloadBytes)) {
            readBody(input);
            if (receivedBytes < announcedBytes) {
                return null;
            }
            boolean isContinued = (header & PacketWriter.MAX_PAYLOAD_BYTES) == PacketWriter.MAX_PAYLOAD_BYTES;
            header = 0;
            headerBytes = 0;
            if (!isContinued) {
                byte[] completePayload = payload;
                payload = EMPTY;
                receivedBytes = 0;
                announcedBytes = 0;
                return completePayload;
            }
        }
        return null;
    }

    private boolean readHeader(ByteBuf input, int maxPayloadBytes) {
        if (headerBytes == PacketWriter.HEADER_BYTES) {
            return true;
        }
        if (headerBytes == 0 && input.readableBytes() >= PacketWriter.HEADER_BYTES) {
            header = input.readIntLE();
            headerBytes = PacketWriter.HEADER_BYTES;
        }
        while (headerBytes < PacketWriter.HEADER_BYTES) {
            if (!input.isReadable()) {
                return false;
            }
            header |= input.readUnsignedByte() << (Byte.SIZE * headerBytes++);
        }
        lastSequenceId = header >>> 24;
        announcedBytes += header & PacketWriter.MAX_PAYLOAD_BYTES;
        if (announcedBytes > maxPayloadBytes) {
            throw new SqlException(ErrorCode.NET_PACKET_TOO_LARGE);
        }
        return true;
    }

    private void readBody(ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), announcedBytes - receivedBytes);
        if (receivedBytes + byteCount > payload.length) {
            int capacityBytes = Math.clamp(2L * payload.length, receivedBytes + byteCount, announcedBytes);
            budget.reserveBytes(capacityBytes - payload.length);
            payload = Arrays.copyOf(payload, capacityBytes);
        }
        input.readBytes(payload, receivedBytes, byteCount);
        receivedBytes += byteCount;
    }
}
