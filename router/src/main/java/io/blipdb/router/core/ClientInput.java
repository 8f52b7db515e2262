package io.blipdb.router.core;

import io.blipdb.router.protocol.FrameSink;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a client has sent and no node has received. It reads packet headers and nothing else, and releases
 * only what the node has asked for, so that one request at a time is in flight even if the client pipelines.
 */
final class ClientInput {
    /** A larger request is passed on as it arrives, and is not kept. */
    static final int MAX_KEPT_REQUEST_BYTES = 1 << 20;

    private static final int MAX_PREVIEW_BYTES = 32 * 1024;
    private static final int MAX_PREVIEW_PACKET_COUNT = 63;
    private static final int HEADER_BYTES = 4;
    private static final int MAX_PACKET_PAYLOAD_BYTES = 0xFF_FFFF;

    /** What the node waits for. */
    enum Demand {
        NOTHING,
        PAYLOAD,
        /** Payloads up to and including an empty one. */
        FILE
    }

    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private Demand demand = Demand.NOTHING;
    private int remainingPacketBytes;

    /** How many more requests were part of the latest preview. */
    private int previewedCount;

    private boolean isLastPacket;
    private boolean isPayloadContinued;

    /** Takes over the caller's reference to {@code bytes}. */
    void appendBytes(ByteBuf bytes) {
        buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(bytes.alloc(), buffer, bytes);
    }

    /** Puts {@code bytes}, which start with a packet, before the buffer, and ends the demand. */
    void prependBytes(byte[] bytes) {
        ByteBuf rest = takeAll();
        buffer = Unpooled.buffer().writeBytes(bytes).writeBytes(rest);
        rest.release();
        demand = Demand.NOTHING;
        remainingPacketBytes = 0;
        isPayloadContinued = false;
    }

    void setDemand(Demand newDemand) {
        demand = newDemand;
    }

    /** Returns whether the buffer starts with a request that is too large for {@link #pollRequest}. */
    boolean hasLargeRequest() {
        return buffer.readableBytes() >= HEADER_BYTES && getPacketBytes() > MAX_KEPT_REQUEST_BYTES;
    }

    /** Removes and returns the next packet if it is complete. */
    byte @Nullable [] pollRequest() {
        if (buffer.readableBytes() < HEADER_BYTES || buffer.readableBytes() < getPacketBytes() || hasLargeRequest()) {
            return null;
        }
        byte[] packet = new byte[getPacketBytes()];
        buffer.readBytes(packet);
        return packet;
    }

    /**
     * Follows {@link #pollRequest}. Returns the next complete packets, without removing them, or null if there are none or the
     * polled request was itself part of a preview. They are valid until the next call.
     */
    @Nullable
    ByteBuf takePreview() {
        if (previewedCount > 0) {
            previewedCount--;
            return null;
        }
        int limitBytes = Math.min(buffer.readableBytes(), MAX_PREVIEW_BYTES);
        int sizeBytes = 0;
        while (previewedCount < MAX_PREVIEW_PACKET_COUNT
                && sizeBytes + HEADER_BYTES <= limitBytes
                && sizeBytes + getPacketBytes(sizeBytes) <= limitBytes) {
            sizeBytes += getPacketBytes(sizeBytes);
            previewedCount++;
        }
        return sizeBytes == 0 ? null : buffer.slice(buffer.readerIndex(), sizeBytes);
    }

    /** Removes and returns the next bytes of the demand, or null. They are valid until the next call. */
    @Nullable
    ByteBuf pollChunk() {
        if (demand == Demand.NOTHING || buffer.readableBytes() < (remainingPacketBytes == 0 ? HEADER_BYTES : 1)) {
            return null;
        }
        if (remainingPacketBytes == 0) {
            remainingPacketBytes = getPacketBytes();
            int payloadBytes = remainingPacketBytes - HEADER_BYTES;
            isLastPacket = demand == Demand.FILE
                    ? payloadBytes == 0 && !isPayloadContinued
                    : payloadBytes < MAX_PACKET_PAYLOAD_BYTES;
            isPayloadContinued = payloadBytes == MAX_PACKET_PAYLOAD_BYTES;
        }
        int chunkBytes = Math.min(Math.min(remainingPacketBytes, buffer.readableBytes()), FrameSink.MAX_CHUNK_BYTES);
        remainingPacketBytes -= chunkBytes;
        if (remainingPacketBytes == 0 && isLastPacket) {
            demand = Demand.NOTHING;
        }
        return buffer.readSlice(chunkBytes);
    }

    /** Returns whether more input should be read. {@code isIdle} admits all of a request that will be kept. */
    boolean hasSpace(boolean isIdle) {
        return buffer.readableBytes() < FrameSink.MAX_CHUNK_BYTES
                || (isIdle && !hasLargeRequest() && buffer.readableBytes() < getPacketBytes());
    }

    boolean isEmpty() {
        return !buffer.isReadable();
    }

    /** Frees what was consumed, and returns the memory that remains in use. */
    int compactBuffer() {
        if (isEmpty()) {
            takeAll().release();
        } else if (buffer.refCnt() == 1) {
            buffer.discardSomeReadBytes();
        }
        return buffer.capacity();
    }

    /** Empties the buffer. The caller releases the result. */
    ByteBuf takeAll() {
        ByteBuf bytes = buffer;
        buffer = Unpooled.EMPTY_BUFFER;
        return bytes;
    }

    private int getPacketBytes() {
        return getPacketBytes(0);
    }

    private int getPacketBytes(int offsetBytes) {
        return HEADER_BYTES + buffer.getUnsignedMediumLE(buffer.readerIndex() + offsetBytes);
    }
}
