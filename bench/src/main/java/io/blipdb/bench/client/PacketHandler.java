package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/** Splits the stream into MySQL packets, without allocating one buffer per packet. Packets are under 16 MiB. */
abstract class PacketHandler extends ByteToMessageDecoder {
    static final int HEADER_BYTES = 4;
    static final int OK_PACKET = 0x00;
    static final int EOF_PACKET = 0xFE;
    static final int ERROR_PACKET = 0xFF;

    /** Handles the payload between the reader index and the writer index of {@code payload}. */
    abstract void handlePacket(ChannelHandlerContext context, int sequence, ByteBuf payload)
            throws IOException, GeneralSecurityException;

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws IOException, GeneralSecurityException {
        int inputEnd = input.writerIndex();
        while (input.readableBytes() >= HEADER_BYTES) {
            int start = input.readerIndex();
            int end = start + HEADER_BYTES + input.getUnsignedMediumLE(start);
            if (end > inputEnd) {
                return;
            }
            try {
                handlePacket(context, input.getUnsignedByte(start + 3), input.setIndex(start + HEADER_BYTES, end));
            } finally {
                input.setIndex(end, inputEnd);
            }
        }
    }

    static void readError(ByteBuf payload, QueryResult result) {
        int code = payload.skipBytes(1).readUnsignedShortLE();
        if (payload.getByte(payload.readerIndex()) == '#') {
            payload.skipBytes("#HY000".length());
        }
        result.setError(code, payload.toString(UTF_8));
    }
}
