package io.blipdb.group.transport;

import java.nio.ByteBuffer;

/** The first byte of a packet. The ordinal is the code on the wire, so new constants go last. */
enum PacketType {
    /** Link reports, possibly none. */
    PROBE,
    /** Says that the sender's thread has just missed a tick. */
    PAUSE_NOTICE,
    /** A frame from the sender for the receiver. */
    DIRECT,
    /** A {@link RelayTree}, then a frame. */
    RELAYED;

    private static final PacketType[] VALUES = values();

    byte[] createHeader() {
        return new byte[] {(byte) ordinal()};
    }

    static PacketType readFrom(ByteBuffer input) {
        return VALUES[readByteBelow(input, VALUES.length)];
    }

    static int readByteBelow(ByteBuffer input, int limit) {
        int value = input.hasRemaining() ? input.get() : -1;
        if (value < 0 || value >= limit) {
            throw new MalformedPacketException("header field is missing or not below " + limit);
        }
        return value;
    }
}
