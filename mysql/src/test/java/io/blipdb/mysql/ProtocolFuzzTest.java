package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.blipdb.mysql.packet.Capabilities;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Mutates valid payloads. Each must get an ordinary answer, never an internal error, and harm no other client. */
class ProtocolFuzzTest {
    private static final int COM_QUIT = 0x01;
    private static final int COM_QUERY = 0x03;
    private static final int COM_CHANGE_USER = 0x11;
    private static final int COM_STMT_PREPARE = 0x16;
    private static final byte[] PREPARE =
            RawClient.encodeCommand(COM_STMT_PREPARE, "SELECT ?, ? + 1, CONCAT(?), ? FROM t WHERE id <> ?");

    /** Executes statement 1 with a DATETIME, a DECIMAL, a TIME, a string and a BIGINT. */
    private static final byte[] EXECUTE = HexFormat.of()
            .parseHex("17" + "01000000" + "0001000000" + "0001" + "0c00f6000b00fd000800" + "0be807021d01020304000000"
                    + "04312e3235" + "080101000000020304" + "03616263" + "0700000000000000");

    private static final ImmutableList<byte[]> COMMANDS = ImmutableList.of(
            PREPARE,
            EXECUTE,
            EXECUTE,
            EXECUTE,
            HexFormat.of().parseHex("18" + "01000000" + "0300" + "616263"),
            HexFormat.of().parseHex("1a" + "01000000"),
            RawClient.encodeCommand(0x04, "t\0"),
            RawClient.encodeCommand(COM_QUERY, "SELECT id, 'a\\'b', 1.5e3, x'00' /* c */ FROM t WHERE id IN (1, 2)"),
            RawClient.encodeCommand(COM_QUERY, "SET @a = 1, NAMES latin1, time_zone = '+01:00', timestamp = 1e9"));

    private final Random random = new Random(1);

    @AutoClose
    private final TestServer server;

    @AutoClose
    private final JdbcClient otherClient;

    ProtocolFuzzTest() throws Exception {
        server = new TestServer();
        otherClient = server.connect("");
        otherClient.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        otherClient.execute("INSERT INTO t VALUES (1)");
    }

    @AfterEach
    void checkOtherClient() throws Exception {
        assertThat(otherClient.queryRow("SELECT id FROM t")).containsExactly(1);
    }

    @Test
    void mutatedLoginIsAcceptedOrRefused() throws Exception {
        for (int i = 0; i < 500; i++) {
            try (RawClient client = new RawClient(server.getPort())) {
                client.readPayload();
                byte[] login = mutatePayload(RawClient.encodeLogin());
                if (login.length > 1) {
                    login[1] &= (byte) ~(Capabilities.SSL >> Byte.SIZE);
                }
                client.sendPayload(login);
                assertThat(client.readErrorNumber()).isIn(0, 1043, 1044, 1045, 1049, 1235, 1251, 1835);
            }
        }
    }

    @Test
    void mutatedCommandsLeaveTheConnectionUsable() throws Exception {
        for (int i = 0; i < 500; i++) {
            try (RawClient client = new RawClient(server.getPort())) {
                client.logIn();
                client.sendPayload(PREPARE);
                for (int commandCount = 0; commandCount < 40; commandCount++) {
                    byte[] command = mutatePayload(COMMANDS.get(random.nextInt(COMMANDS.size())));
                    if (command.length == 0 || (command[0] != COM_QUIT && command[0] != COM_CHANGE_USER)) {
                        client.sendPayload(command);
                    }
                }
                client.sendPayload(RawClient.encodeCommand(COM_QUERY, "SELECT 'still usable'"));
                client.sendPayload(RawClient.encodeCommand(COM_QUIT, ""));
                assertThat(client.readToEnd()).contains("still usable").doesNotContain("Internal error");
            }
        }
    }

    private byte[] mutatePayload(byte[] payload) {
        byte[] mutated =
                Arrays.copyOf(payload, random.nextInt(4) == 0 ? random.nextInt(payload.length + 8) : payload.length);
        for (int count = random.nextInt(4); count > 0 && mutated.length > 0; count--) {
            mutated[random.nextInt(mutated.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-12, 18));
        }
        return mutated;
    }
}
