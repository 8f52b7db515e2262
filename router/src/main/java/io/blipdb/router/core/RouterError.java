package io.blipdb.router.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The errors that the router itself sends. All other packets come from nodes. */
enum RouterError {
    TOO_MANY_CONNECTIONS(1040, "08004", "Too many connections to the router"),
    OUT_OF_MEMORY(1041, "HY000", "Out of resources: the router's memory for sessions is exhausted"),
    NODE_CRASHES(
            1213,
            "40001",
            "Two nodes crashed while they executed this statement, which may be the cause; its transaction was rolled back"),
    EMPTY_POOL(
            1047,
            "08S01",
            "The pool of this port has no replica; compare the router's [[pool]] with `blipdb member list`"),
    NO_PRIMARY_NODE(
            1047,
            "08S01",
            "WSREP has not yet prepared node for application use: the router reaches no node of the primary component");

    private static final int PACKET_HEADER_BYTES = 4;
    private static final int ERROR_HEADER = 0xFF;
    private static final int PREFIX_BYTES = 3;

    private final int code;
    private final String sqlState;
    private final String message;

    RouterError(int code, String sqlState, String message) {
        this.code = code;
        this.sqlState = sqlState;
        this.message = message;
    }

    /** Returns whether {@code packet}, which may come from a node, is an error with this code. */
    boolean matchesPacket(ByteBuf packet) {
        return isErrorPacket(packet)
                && packet.getUnsignedShortLE(packet.readerIndex() + PACKET_HEADER_BYTES + 1) == code;
    }

    static boolean isErrorPacket(ByteBuf packet) {
        return packet.readableBytes() >= PACKET_HEADER_BYTES + PREFIX_BYTES
                && packet.getUnsignedByte(packet.readerIndex() + PACKET_HEADER_BYTES) == ERROR_HEADER;
    }

    /** Encodes the response to a request or, without {@code isResponse}, what replaces the greeting. */
    ByteBuf encodePacket(boolean isResponse) {
        byte[] text = (isResponse ? "#" + sqlState + message : message).getBytes(US_ASCII);
        return Unpooled.buffer()
                .writeMediumLE(PREFIX_BYTES + text.length)
                .writeByte(isResponse ? 1 : 0)
                .writeByte(ERROR_HEADER)
                .writeShortLE(code)
                .writeBytes(text);
    }
}
