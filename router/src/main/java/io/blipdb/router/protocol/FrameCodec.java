package io.blipdb.router.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** Encodes a frame as the length of its body (4 bytes), its type (1), its stream id (4) and its body. */
public final class FrameCodec {
    /** Enough for a resumption, and for the outcomes of all connections of a node. */
    public static final int MAX_BODY_BYTES = 128 << 20;

    private static final int HEADER_BYTES = 9;
    private static final List<FrameType> TYPES = List.of(FrameType.values());

    private FrameCodec() {}

    public static void writeFrame(ByteBuf target, FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
        int startIndex = target.writerIndex();
        target.writeInt(0).writeByte(type.ordinal()).writeInt(streamId);
        bodyWriter.accept(target);
        target.setInt(startIndex, target.writerIndex() - startIndex - HEADER_BYTES);
    }

    /** Stores the stream ids of the next complete frames of {@code source}, and returns their count. It consumes nothing. */
    static int peekStreamIds(ByteBuf source, int[] streamIds) {
        int count = 0;
        for (int index = source.readerIndex();
                count < streamIds.length && source.writerIndex() - index >= HEADER_BYTES;
                count++) {
            int bodyBytes = source.getInt(index);
            if (bodyBytes < 0 || bodyBytes > source.writerIndex() - index - HEADER_BYTES) {
                break;
            }
            streamIds[count] = source.getInt(index + HEADER_BYTES - Integer.BYTES);
            index += HEADER_BYTES + bodyBytes;
        }
        return count;
    }

    /** Passes the next frame of {@code source} to {@code listener}, or returns false if it is incomplete. */
    public static boolean readFrame(ByteBuf source, FrameListener listener) {
        if (source.readableBytes() < HEADER_BYTES) {
            return false;
        }
        int bodyBytes = source.getInt(source.readerIndex());
        checkArgument(
                bodyBytes >= 0 && bodyBytes <= MAX_BODY_BYTES,
                "a frame has %s bytes, and the limit is %s",
                bodyBytes,
                MAX_BODY_BYTES);
        if (source.readableBytes() < HEADER_BYTES + bodyBytes) {
            return false;
        }
        FrameType type = TYPES.get(source.skipBytes(Integer.BYTES).readUnsignedByte());
        listener.onFrame(type, source.readInt(), source.readSlice(bodyBytes));
        return true;
    }
}
