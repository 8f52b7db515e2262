package io.blipdb.mysql.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.sql.account.AuthenticationPlugin;

/**
 * The contents of a handshake response or of COM_CHANGE_USER.
 *
 * @param database the initial database, or an empty string
 * @param collationId the client's collation, or 0 if it names none
 */
public record LoginRequest(String user, byte[] response, String database, int collationId, String pluginName) {
    private static final int MAX_PACKET_SIZE_BYTES = 4;
    private static final int FILLER_BYTES = 23;

    /** Reads a handshake response from after its capability flags. */
    public static LoginRequest readHandshakeResponse(PayloadReader reader, Capabilities capabilities) {
        reader.skipBytes(MAX_PACKET_SIZE_BYTES);
        int collationId = reader.readByte();
        reader.skipBytes(FILLER_BYTES);
        String user = readString(reader);
        byte[] response = capabilities.contains(Capabilities.PLUGIN_AUTH_LENENC_DATA)
                ? reader.readLengthEncodedBytes()
                : readShortResponse(reader, capabilities);
        String database = capabilities.contains(Capabilities.CONNECT_WITH_DB) ? readString(reader) : "";
        return new LoginRequest(user, response, database, collationId, readPluginName(reader, capabilities));
    }

    /** Reads COM_CHANGE_USER from after its command byte. */
    public static LoginRequest readChangeUser(PayloadReader reader, Capabilities capabilities) {
        String user = readString(reader);
        byte[] response = readShortResponse(reader, capabilities);
        String database = readString(reader);
        int collationId = reader.hasRemaining() ? (int) reader.readInteger(2) : 0;
        return new LoginRequest(user, response, database, collationId, readPluginName(reader, capabilities));
    }

    private static byte[] readShortResponse(PayloadReader reader, Capabilities capabilities) {
        return capabilities.contains(Capabilities.SECURE_CONNECTION)
                ? reader.readBytes(reader.readByte())
                : reader.readTerminatedBytes();
    }

    private static String readPluginName(PayloadReader reader, Capabilities capabilities) {
        return capabilities.contains(Capabilities.PLUGIN_AUTH)
                ? readString(reader)
                : AuthenticationPlugin.MYSQL_NATIVE_PASSWORD.getPluginName();
    }

    private static String readString(PayloadReader reader) {
        return new String(reader.readTerminatedBytes(), UTF_8);
    }
}
