package io.blipdb.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitsTest extends RawClientFixture {

    @BeforeEach
    void startPlainServer() throws Exception {
        startServer(UnaryOperator.identity());
    }

    @Test
    void oversizedLoginIsRefusedByItsHeaderAlone() throws Exception {
        client.readPayload();
        client.sendBytes(new byte[] {-1, -1, -1, 1});
        assertThat(client.readErrorNumber()).isEqualTo(1153);
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void clientThatSendsAnOversizedRequestInFullReceivesTheError() throws Exception {
        root.execute("SET GLOBAL max_allowed_packet = 65536");
        client.logIn();
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "SELECT '" + "x".repeat(1 << 20) + "'"));
        assertThat(client.readErrorNumber()).isEqualTo(1153);
    }

    @Test
    void clientThatNeverClosesItsStatementsReachesALimitOfItsOwn() throws Exception {
        String sql = "DO 1 /* " + "x".repeat(1 << 20) + " */";
        for (int i = 0; i < 3; i++) {
            root.execute("PREPARE s" + i + " FROM ?", sql);
        }
        JdbcClient.assertFailsWith(1461, () -> root.execute("PREPARE s FROM ?", sql));
        try (JdbcClient other = server.connect("")) {
            other.execute("PREPARE s FROM ?", sql);
        }
    }

    @Test
    void connectionBeyondTheLimitIsRefused() throws Exception {
        List<Integer> greetingErrors = new ArrayList<>();
        try (Closer closer = Closer.create()) {
            for (int i = 0; i < 8; i++) {
                RawClient extra = new RawClient(server.getPort());
                closer.register(extra::close);
                greetingErrors.add(extra.readErrorNumber());
            }
        }
        assertThat(greetingErrors).startsWith(0).endsWith(1040, 1040);
        assertThat(root.queryRow("SELECT 1")).containsExactly(1L);
    }

    @Test
    void clientThatDoesNotLogInIsDisconnected() throws Exception {
        root.execute("SET GLOBAL connect_timeout = 1");
        client.readPayload();
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void idleClientIsDisconnectedAfterWaitTimeout() throws Exception {
        client.logIn();
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "SET wait_timeout = 1"));
        assertThat(client.readErrorNumber()).isZero();
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void clientThatStopsReadingAnEndlessResultIsDisconnected() throws Exception {
        client.logIn();
        client.sendPayload(
                RawClient.encodeCommand(COM_QUERY, "SET net_write_timeout = 1, @locked = GET_LOCK('reader', 0)"));
        assertThat(client.readErrorNumber()).isZero();
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, """
                WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
                SELECT REPEAT('x', 1000) FROM n a, n b, n c
                """));
        assertThat(root.queryRow("SELECT GET_LOCK('reader', 60)")).containsExactly(1L);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        root.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        client.logIn();
        client.sendBytes(Bytes.concat(IntStream.range(0, 1000)
                .mapToObj(i -> RawClient.encodePacket(
                        RawClient.encodeCommand(COM_QUERY, "INSERT INTO t VALUES (" + i / 2 + ")" + " ".repeat(100))))
                .toArray(byte[][]::new)));
        for (int i = 0; i < 1000; i++) {
            assertThat(client.readErrorNumber()).isEqualTo(i % 2 == 0 ? 0 : 1062);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelinedWritesOfATransactionShareTheirLockRequests(boolean isPrepared) throws Exception {
        root.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        client.logIn();
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "BEGIN"));
        assertThat(client.readErrorNumber()).isZero();
        client.sendPayload(RawClient.encodeCommand(COM_STMT_PREPARE, "INSERT INTO t VALUES (?)"));
        assertThat(client.readErrorNumber()).isZero();
        client.readPayload();
        client.readPayload();
        long initialCount = server.getLockRequestCount();

        // Only the last statement repeats a key.
        client.sendBytes(Bytes.concat(IntStream.rangeClosed(0, 120)
                .map(index -> index % 120)
                .mapToObj(id -> RawClient.encodePacket(
                        isPrepared
                                ? new byte[] {COM_STMT_EXECUTE, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 1, 0, (byte) id}
                                : RawClient.encodeCommand(COM_QUERY, "INSERT INTO t VALUES (" + id + ")")))
                .toArray(byte[][]::new)));

        for (int index = 0; index <= 120; index++) {
            assertThat(client.readErrorNumber()).isEqualTo(index < 120 ? 0 : 1062);
        }
        assertThat(server.getLockRequestCount() - initialCount).isBetween(2L, 6L);
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "COMMIT"));
        assertThat(client.readErrorNumber()).isZero();
        assertThat(root.queryRow("SELECT COUNT(*), MAX(id) FROM t")).containsExactly(120L, 119);
    }

    @Test
    void encryptedResponsesThatOverflowTheSocketBufferArriveInOrder() throws Exception {
        client.logInWithTls();
        client.sendBytes(Bytes.concat(IntStream.range(0, 1000)
                .mapToObj(i -> RawClient.encodePacket(
                        RawClient.encodeCommand(COM_QUERY, "SELECT LPAD(" + i + ", 15000, ' ')")))
                .toArray(byte[][]::new)));
        root.execute("DO SLEEP(0.5)");

        for (int i = 0; i < 1000; i++) {
            byte[] payload;
            do {
                payload = client.readPayload();
            } while (payload.length < 15_000);
            assertThat(new String(payload, ISO_8859_1)).endsWith(" " + i);
        }
    }

    @Test
    void pipelinedInputSurvivesTheReadsOfOtherConnections() throws Exception {
        root.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        root.execute("DO GET_LOCK('gate', 60)");
        client.logIn();
        client.sendBytes(Bytes.concat(Stream.of("DO 1", "DO GET_LOCK('gate', 60)", "INSERT INTO t VALUES (1), (1)")
                .map(sql -> RawClient.encodePacket(RawClient.encodeCommand(COM_QUERY, sql)))
                .toArray(byte[][]::new)));
        assertThat(client.readErrorNumber()).isZero();

        root.execute("DO RELEASE_LOCK('gate') /* " + "x".repeat(200) + " */");

        assertThat(client.readErrorNumber()).isZero();
        assertThat(client.readErrorNumber()).isEqualTo(1062);
    }

    @Test
    void commitReleaseIsAnsweredBeforeTheConnectionCloses() throws Exception {
        client.logIn();
        client.sendPayload(RawClient.encodeCommand(COM_QUERY, "COMMIT RELEASE"));
        assertThat(client.readErrorNumber()).isZero();
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void shortResponsesBeyondTheSocketBufferArriveIntactAndInOrder() throws Exception {
        int requestCount = 1500;
        client.logIn();
        client.sendBytes(Bytes.concat(IntStream.range(0, requestCount)
                .mapToObj(i -> RawClient.encodePacket(
                        RawClient.encodeCommand(COM_QUERY, "SELECT REPEAT('%04d', 3000)".formatted(i))))
                .toArray(byte[][]::new)));
        root.execute("DO SLEEP(0.5)");
        for (int i = 0; i < requestCount; i++) {
            for (int headerPacketIndex = 0; headerPacketIndex < 3; headerPacketIndex++) {
                assertThat(client.readErrorNumber()).isZero();
            }
            assertThat(new String(client.readPayload(), UTF_8))
                    .endsWith("%04d".formatted(i).repeat(3000));
            assertThat(client.readErrorNumber()).isZero();
        }
    }

    @Test
    @DisabledIfSystemProperty(named = "blipdb.routed", matches = "true", disabledReason = "A router keeps its clients")
    void drainClosesIdleConnectionsAndLetsTransactionsCommit() throws Exception {
        client.logIn();
        root.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        root.execute("BEGIN");
        CompletableFuture<Void> drained = CompletableFuture.runAsync(server::drain);
        assertThat(client.readToEnd()).isEmpty();
        root.execute("INSERT INTO t VALUES (1)");
        assertThat(drained).isNotDone();
        root.execute("COMMIT");
        assertThat(drained).succeedsWithin(Duration.ofSeconds(50));
    }
}
