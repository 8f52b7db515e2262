package io.blipdb.mysql.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.sql.account.AuthenticationPlugin;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The contents of a handshake response or of COM_CHANGE_USER.
 *
 * @param database the initial database, or an empty string
 * @param collationId the client's collation, or 0 if it names none
 * @param isWaitingForNonce whether {@code response} is empty because the client's plugin has not been given a nonce.
 *     Only the name of the client's library tells that from an empty password.
 * @param libraryName the client's library as it names itself, or an empty string
 * @param programName the same for its program
 */
public record LoginRequest(
        String user,
        byte[] response,
        String database,
        int collationId,
        String pluginName,
        boolean isWaitingForNonce,
        String libraryName,
        String programName) {
    private static final String LIBRARY_ATTRIBUTE = "_client_name";
    private static final String PROGRAM_ATTRIBUTE = "program_name";
    private static final String MYSQL_C_LIBRARY = "libmysql";
    private static final String MARIADB_C_LIBRARY = "libmariadb";
    private static final String NATIVE_PASSWORD = AuthenticationPlugin.MYSQL_NATIVE_PASSWORD.getPluginName();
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
        String pluginName = readPluginName(reader, capabilities);
        Map<String, String> names = readClientNames(reader, capabilities);
        // The C libraries give the greeting's nonce only to the plugin that the greeting names.
        boolean isWaitingForNonce = response.length == 0
                && pluginName.equals(NATIVE_PASSWORD)
                && Set.of(MYSQL_C_LIBRARY, MARIADB_C_LIBRARY).contains(names.get(LIBRARY_ATTRIBUTE));
        return new LoginRequest(
                user,
                response,
                database,
                collationId,
                pluginName,
                isWaitingForNonce,
                names.getOrDefault(LIBRARY_ATTRIBUTE, ""),
                names.getOrDefault(PROGRAM_ATTRIBUTE, ""));
    }

    /** Reads COM_CHANGE_USER from after its command byte. */
    public static LoginRequest readChangeUser(PayloadReader reader, Capabilities capabilities) {
        String user = readString(reader);
        byte[] response = readShortResponse(reader, capabilities);
        String database = readString(reader);
        int collationId = reader.hasRemaining() ? (int) reader.readInteger(2) : 0;
        String pluginName = readPluginName(reader, capabilities);
        // Other libraries answer an earlier nonce of the connection.
        boolean isWaitingForNonce = response.length == 0
                && AuthenticationPlugin.findByName(pluginName).isPresent()
                && MYSQL_C_LIBRARY.equals(readClientNames(reader, capabilities).get(LIBRARY_ATTRIBUTE));
        return new LoginRequest(user, response, database, collationId, pluginName, isWaitingForNonce, "", "");
    }

    public boolean isMariaDbBinlogProgram() {
        return libraryName.equals(MARIADB_C_LIBRARY) && programName.equals("mysqlbinlog");
    }

    public boolean isJdbcDriver() {
        return libraryName.endsWith("Connector/J");
    }

    /** Other libraries, such as that of Vert.x, take the first row for the opening of the cursor. */
    public boolean acceptsDeclinedCursor() {
        return isJdbcDriver() || Set.of(MYSQL_C_LIBRARY, MARIADB_C_LIBRARY).contains(libraryName);
    }

    public boolean isPhpLibrary() {
        return libraryName.equals("mysqlnd");
    }

    private static byte[] readShortResponse(PayloadReader reader, Capabilities capabilities) {
        return capabilities.contains(Capabilities.SECURE_CONNECTION)
                ? reader.readBytes(reader.readByte())
                : reader.readTerminatedBytes();
    }

    private static String readPluginName(PayloadReader reader, Capabilities capabilities) {
        return capabilities.contains(Capabilities.PLUGIN_AUTH) ? readString(reader) : NATIVE_PASSWORD;
    }

    /** Returns the connection attributes that name the client. */
    private static Map<String, String> readClientNames(PayloadReader reader, Capabilities capabilities) {
        Map<String, String> names = new HashMap<>(Map.of(LIBRARY_ATTRIBUTE, "", PROGRAM_ATTRIBUTE, ""));
        if (capabilities.contains(Capabilities.CONNECT_ATTRS) && reader.hasRemaining()) {
            PayloadReader attributes = new PayloadReader(reader.readLengthEncodedBytes());
            while (attributes.hasRemaining()) {
                names.replace(
                        new String(attributes.readLengthEncodedBytes(), UTF_8),
                        new String(attributes.readLengthEncodedBytes(), UTF_8));
            }
        }
        return names;
    }

    private static String readString(PayloadReader reader) {
        return new String(reader.readTerminatedBytes(), UTF_8);
    }
}
