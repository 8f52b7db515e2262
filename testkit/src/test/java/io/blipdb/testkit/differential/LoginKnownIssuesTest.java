package io.blipdb.testkit.differential;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a login fails that MySQL 8.4 accepts. */
@Timeout(120)
class LoginKnownIssuesTest {
    private static final int PLUGIN_SWITCH_HEADER = 0xFE;
    private static final int ERROR_HEADER = 0xFF;
    private static final int NONCE_BYTES = 20;
    private static final int RESPONSE_BYTES = 32;

    /** The driver's first response is always wrong, and its later ones are right. */
    @Test
    @ExpectedFailure(issue = "r2dbc_mariadb_login_is_denied", message = "the header of the last packet")
    void wrongFirstResponseIsFollowedByAnotherChallenge(@TempDir Path directory) throws Exception {
        try (var server = new EmbeddedServer(directory, null, false);
                Connection root =
                        DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + server.getPort(), "root", "");
                Statement statement = root.createStatement();
                var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            statement.execute("CREATE USER clerk IDENTIFIED BY 'secret'");
            var input = new DataInputStream(socket.getInputStream());
            var _ = readPayload(input);
            sendPayload(socket, 1, encodeLogin());

            PayloadReader reply = readPayload(input);
            int header = reply.readByte();
            for (int sequenceId = 3; header == PLUGIN_SWITCH_HEADER; sequenceId += 2) {
                var _ = reply.readTerminatedBytes();
                sendPayload(
                        socket,
                        sequenceId,
                        CACHING_SHA2_PASSWORD.computeResponse("secret", reply.readBytes(NONCE_BYTES)));
                reply = readPayload(input);
                header = reply.readByte();
            }

            assertThat(header).as("the header of the last packet").isNotEqualTo(ERROR_HEADER);
        }
    }

    private static byte[] encodeLogin() {
        var writer = new PacketWriter();
        writer.writeInteger(Capabilities.PROTOCOL_41 | Capabilities.SECURE_CONNECTION | Capabilities.PLUGIN_AUTH, 4);
        writer.writeBytes(new byte[28]);
        writer.writeTerminatedString("clerk");
        writer.writeByte(RESPONSE_BYTES);
        writer.writeBytes(new byte[RESPONSE_BYTES]);
        writer.writeTerminatedString(CACHING_SHA2_PASSWORD.getPluginName());
        return writer.toByteArray();
    }

    private static void sendPayload(Socket socket, int sequenceId, byte[] payload) throws IOException {
        var writer = new PacketWriter();
        writer.setSequenceId(sequenceId);
        writer.startPacket();
        writer.writeBytes(payload);
        writer.endPacket();
        socket.getOutputStream().write(writer.toByteArray());
    }

    private static PayloadReader readPayload(DataInputStream input) throws IOException {
        return new PayloadReader(
                input.readNBytes(Integer.reverseBytes(input.readInt()) & PacketWriter.MAX_PAYLOAD_BYTES));
    }
}
