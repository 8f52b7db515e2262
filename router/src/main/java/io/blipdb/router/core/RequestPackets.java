package io.blipdb.router.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** What the router needs to know of a request's packet in order to fail it. */
final class RequestPackets {
    private static final int COMMAND_INDEX = 4;
    private static final int COM_QUERY = 0x03;
    private static final int COM_STMT_PREPARE = 0x16;
    private static final int COM_STMT_EXECUTE = 0x17;

    private RequestPackets() {}

    static boolean hasSql(byte[] packet) {
        return hasCommand(packet, COM_QUERY) || hasCommand(packet, COM_STMT_PREPARE) || isExecution(packet);
    }

    /** An execution may carry the types of its parameters, which the client omits from the following ones. */
    static boolean isExecution(byte[] packet) {
        return hasCommand(packet, COM_STMT_EXECUTE);
    }

    static byte[] encodeRollback() {
        byte[] text = "ROLLBACK AND NO CHAIN NO RELEASE".getBytes(US_ASCII);
        return ByteBufUtil.getBytes(Unpooled.buffer()
                .writeMediumLE(1 + text.length)
                .writeByte(0)
                .writeByte(COM_QUERY)
                .writeBytes(text));
    }

    private static boolean hasCommand(byte[] packet, int command) {
        return packet.length > COMMAND_INDEX && packet[COMMAND_INDEX] == command;
    }
}
