package io.blipdb.mysql;

import static io.blipdb.mysql.JdbcClient.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.sql.account.AuthenticationPlugin;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticationTest {
    private static final int COM_CHANGE_USER = 0x11;

    @AutoClose
    private final TestServer server;

    AuthenticationTest() throws Exception {
        server = new TestServer();
    }

    @ParameterizedTest
    @CsvSource({
        "caching_sha2_password, DISABLED",
        "caching_sha2_password, REQUIRED",
        "mysql_native_password, DISABLED",
        "mysql_native_password, REQUIRED"
    })
    void firstLoginNeedsOnlyTheRightPassword(String plugin, String sslMode) throws Exception {
        try (JdbcClient root = server.connect("")) {
            root.execute("CREATE USER clerk IDENTIFIED WITH " + plugin + " BY 'secret'");
        }
        String properties = "?sslMode=" + sslMode;
        try (JdbcClient clerk = new JdbcClient(server.getPort(), properties, "clerk", "secret")) {
            assertThat(clerk.queryRow("SELECT CURRENT_USER()")).containsExactly("clerk@%");
        }
        assertFailsWith(1045, () -> new JdbcClient(server.getPort(), properties, "clerk", "wrong"));
        assertFailsWith(1045, () -> new JdbcClient(server.getPort(), properties, "clerk", ""));
        assertFailsWith(1045, () -> new JdbcClient(server.getPort(), properties, "nobody", "secret"));
        assertFailsWith(1045, () -> new JdbcClient(server.getPort(), properties, "guest", "secret"));
        assertFailsWith(1044, () -> new JdbcClient(server.getPort(), "test" + properties, "clerk", "secret"));
    }

    @Test
    void loginToAnUnknownDatabaseIsRefused() {
        assertFailsWith(1049, () -> new JdbcClient(server.getPort(), "missing", "root", TestServer.ROOT_PASSWORD));
    }

    @Test
    void accountThatRequiresTlsRefusesPlainConnections() throws Exception {
        try (JdbcClient root = server.connect("")) {
            root.execute("CREATE USER clerk IDENTIFIED BY 'secret' REQUIRE SSL");
        }

        new JdbcClient(server.getPort(), "?sslMode=REQUIRED", "clerk", "secret").close();
        assertFailsWith(1045, () -> new JdbcClient(server.getPort(), "?sslMode=DISABLED", "clerk", "secret"));
    }

    @Test
    void serverThatRequiresTlsRefusesPlainConnections() throws Exception {
        try (TestServer strictServer = new TestServer(10, true)) {
            assertFailsWith(3159, () -> strictServer.connect("sslMode=DISABLED"));
        }
    }

    /** The exchange of {@code mysql_change_user} in libmysqlclient 8, which its command-line client never calls. */
    @ParameterizedTest
    @CsvSource({TestServer.ROOT_PASSWORD + ", 0", "wrong, 1045"})
    void changeUserWithoutAResponseGetsANonce(String password, int expectedErrorNumber) throws Exception {
        try (RawClient client = new RawClient(server.getPort())) {
            client.logIn(Capabilities.PLUGIN_AUTH | Capabilities.CONNECT_ATTRS);
            String attributes = "\026\014_client_name\010libmysql";
            client.sendPayload(
                    RawClient.encodeCommand(COM_CHANGE_USER, "root\0\0test\0\0\0caching_sha2_password\0" + attributes));

            PayloadReader challenge = new PayloadReader(client.readPayload());
            assertThat(challenge.readByte()).as("the header of plugin data").isOne();
            client.sendPayload(AuthenticationPlugin.CACHING_SHA2_PASSWORD.computeResponse(
                    password, challenge.readBytes(AuthenticationPlugin.NONCE_BYTES)));

            assertThat(client.readErrorNumber()).isEqualTo(expectedErrorNumber);
        }
    }

    /** The ids are those of gbk, of latin1_german1_ci, of no collation, of latin1 and of MariaDB's default. */
    @ParameterizedTest
    @CsvSource({"28, 1235", "5, 1235", "252, 1235", "8, 0", "2304, 0"})
    void unsupportedCharacterSetIsRefusedAtLoginAndChangeOfUser(int collationId, int expectedErrorNumber)
            throws Exception {
        try (RawClient client = new RawClient(server.getPort())) {
            byte[] login = RawClient.encodeLogin();
            login[2 * Integer.BYTES] = (byte) collationId;
            client.readPayload();
            client.sendPayload(login);
            assertThat(client.readErrorNumber()).isEqualTo(expectedErrorNumber);
        }
        try (RawClient client = new RawClient(server.getPort())) {
            client.logIn();
            client.sendPayload(Bytes.concat(
                    RawClient.encodeCommand(COM_CHANGE_USER, "guest\0\0test\0"),
                    new byte[] {(byte) collationId, (byte) (collationId >> Byte.SIZE)}));
            assertThat(client.readErrorNumber()).isEqualTo(expectedErrorNumber);
        }
    }

    @Test
    void changeUserAndResetDiscardTheSessionState() throws Exception {
        try (JdbcClient client = server.connect("allowMultiQueries=true")) {
            JdbcConnection connection = client.getConnection().unwrap(JdbcConnection.class);
            client.execute("CREATE TABLE t (id INT); BEGIN; INSERT INTO t VALUES (1); SET @v = GET_LOCK('a', 0)");
            connection.changeUser("guest", "");
            assertThat(client.queryRow("SELECT CURRENT_USER(), @v, IS_FREE_LOCK('a'), COUNT(*) FROM t"))
                    .containsExactly("guest@%", null, 1L, 0L);
            client.execute("SET @v = 1");
            ((NativeSession) connection.getSession()).resetSessionState();
            assertThat(client.queryRow("SELECT DATABASE(), @v")).containsExactly("test", null);
            assertFailsWith(1045, () -> connection.changeUser("root", "wrong"));
        }
    }
}
