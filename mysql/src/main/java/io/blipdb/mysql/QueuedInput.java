package io.blipdb.mysql;

import io.blipdb.mysql.packet.PacketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;

/** Reads ahead in the packets that a client has pipelined behind its current request. */
final class QueuedInput {
    private QueuedInput() {}

    /** Returns the first {@code maxCount} complete payloads of {@code packets}, without consuming them. */
    static List<byte[]> listPayloads(ByteBuf packets, int maxCount) {
        List<byte[]> payloads = new ArrayList<>();
        ByteBuf rest = packets.duplicate();
        while (payloads.size() < maxCount && hasPacket(rest)) {
            payloads.add(ByteBufUtil.getBytes(readPayload(rest)));
        }
        return payloads;
    }

    static void skipPacket(ByteBuf packets) {
        if (hasPacket(packets)) {
            var _ = readPayload(packets);
        } else {
            packets.skipBytes(packets.readableBytes());
        }
    }

    private static boolean hasPacket(ByteBuf packets) {
        return packets.readableBytes() >= PacketWriter.HEADER_BYTES
                && packets.readableBytes() - PacketWriter.HEADER_BYTES
                        >= packets.getUnsignedMediumLE(packets.readerIndex());
    }

    private static ByteBuf readPayload(ByteBuf packets) {
        int sizeBytes = packets.readUnsignedMediumLE();
        return packets.skipBytes(1).readSlice(sizeBytes);
    }
}
