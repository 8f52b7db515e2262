package io.blipdb.router.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The one request that a router answers itself, which saves each transaction a round trip to its node. */
final class EarlyBegin {
    private static final List<String> STATEMENTS = List.of("BEGIN", "START TRANSACTION");
    private static final int SEQUENCE_ID_INDEX = 3;
    private static final int COMMAND_INDEX = 4;
    private static final int TEXT_INDEX = 5;
    private static final byte COM_QUERY = 3;

    /** An OK packet without rows or warnings, whose status is SERVER_STATUS_IN_TRANS and SERVER_STATUS_AUTOCOMMIT. */
    private static final byte[] RESPONSE = {7, 0, 0, 1, 0, 0, 0, 3, 0, 0, 0};

    private EarlyBegin() {}

    static boolean isPlainBegin(byte[] packet) {
        for (String statement : STATEMENTS) {
            if (packet.length == TEXT_INDEX + statement.length()
                    && packet[SEQUENCE_ID_INDEX] == 0
                    && packet[COMMAND_INDEX] == COM_QUERY
                    && Ascii.equalsIgnoreCase(
                            new String(packet, TEXT_INDEX, statement.length(), US_ASCII), statement)) {
                return true;
            }
        }
        return false;
    }

    static ByteBuf createResponse() {
        return Unpooled.wrappedBuffer(RESPONSE);
    }
}
