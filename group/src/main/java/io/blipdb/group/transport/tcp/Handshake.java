package io.blipdb.group.transport.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;

/**
 * The first packet in each direction of a connection.
 *
 * @param processId random for each start, which exposes two processes that claim one member
 * @param rejection why the sender refuses the connection; empty if it does not
 */
record Handshake(int senderId, int receiverId, TrafficClass trafficClass, long processId, String rejection) {
    static final int MAX_BYTES = 1024;

    private static final int PROTOCOL_VERSION = 1;
    private static final int FIXED_BYTES = Integer.BYTES + 3 + Long.BYTES;

    byte[] encode() {
        byte[] text = rejection.getBytes(UTF_8);
        return ByteBuffer.allocate(FIXED_BYTES + text.length)
                .putInt(PROTOCOL_VERSION)
                .put((byte) senderId)
                .put((byte) receiverId)
                .put((byte) trafficClass.ordinal())
                .putLong(processId)
                .put(text)
                .array();
    }

    static Handshake decode(ByteBuffer input) {
        if (input.remaining() < FIXED_BYTES) {
            throw new MalformedPacketException("handshake is shorter than " + FIXED_BYTES + " bytes");
        }
        int version = input.getInt();
        if (version != PROTOCOL_VERSION) {
            throw new MalformedPacketException(
                    "peer protocol version " + version + " is not supported; expected " + PROTOCOL_VERSION);
        }
        int senderId = Byte.toUnsignedInt(input.get());
        int receiverId = Byte.toUnsignedInt(input.get());
        int classIndex = Byte.toUnsignedInt(input.get());
        if (senderId >= Transport.MAX_MEMBER_COUNT || classIndex >= TrafficClass.values().length) {
            throw new MalformedPacketException("invalid member id " + senderId + " or traffic class " + classIndex);
        }
        return new Handshake(
                senderId,
                receiverId,
                TrafficClass.values()[classIndex],
                input.getLong(),
                UTF_8.decode(input).toString());
    }
}
