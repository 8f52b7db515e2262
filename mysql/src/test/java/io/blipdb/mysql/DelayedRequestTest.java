package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import io.blipdb.replication.TransactionManager;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of a direct connection whose latest response precedes its node's return to the primary component. */
class DelayedRequestTest extends RawClientFixture {
    private static final int COM_QUIT = 1;
    private static final int COM_STMT_CLOSE = 0x19;
    private static final int OK_HEADER = 0;
    private static final String INSERT_STATEMENT = "INSERT INTO test.seat VALUES (1)";

    private final AtomicLong primaryLossCount = new AtomicLong();

    @BeforeEach
    void simulateRejoin() throws Exception {
        startServer(manager -> Reflection.newProxy(TransactionManager.class, (_, method, arguments) -> {
            try {
                return method.getName().equals("getPrimaryLossCount")
                        ? (Object) primaryLossCount.get()
                        : method.invoke(manager, arguments);
            } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
            }
        }));
        root.execute("CREATE TABLE seat (id INT PRIMARY KEY)");
        client.logIn();
        primaryLossCount.incrementAndGet();
    }

    @ParameterizedTest
    @ValueSource(strings = {INSERT_STATEMENT, "CREATE TABLE test.booking (id INT PRIMARY KEY)"})
    void firstWriteIsRefusedAndItsRepetitionSucceeds(String sql) throws IOException {
        client.sendBytes(encodeQuery(sql));
        assertThat(client.readErrorNumber()).isEqualTo(1047);

        client.sendBytes(encodeQuery(sql));
        assertOkResponse();
    }

    @Test
    void writeSucceedsAfterAnotherResponse() throws IOException {
        client.sendBytes(encodeQuery("DO 1"));
        assertOkResponse();

        client.sendBytes(encodeQuery(INSERT_STATEMENT));
        assertOkResponse();
    }

    @Test
    void commandWithoutAResponseConfirmsNoLaterRequest() throws IOException {
        client.sendPayload(new byte[] {COM_STMT_CLOSE, 1, 0, 0, 0});
        client.sendBytes(encodeQuery(INSERT_STATEMENT));

        assertThat(client.readErrorNumber()).isEqualTo(1047);
    }

    @Test
    void pipelinedWriteClosesTheConnection() throws Exception {
        client.sendBytes(Bytes.concat(encodeQuery("DO 1"), encodeQuery(INSERT_STATEMENT)));

        assertOkResponse();
        assertThat(client.readToEnd()).isEmpty();
        assertThat(root.queryRow("SELECT COUNT(*) FROM seat")).containsExactly(0L);
    }

    /** The first response exceeds the client's receive buffer, so TCP does not acknowledge all of it, as for a closed socket. */
    @Test
    @Timeout(60)
    void writeThatOvertakesTheAcknowledgementOfAResponseClosesTheConnection() throws Exception {
        try (var slowClient = new RawClient(server.getPort(), 1024)) {
            slowClient.logIn();
            primaryLossCount.incrementAndGet();
            slowClient.sendBytes(encodeQuery("SELECT REPEAT('x', 12000)"));
            assertThat(slowClient.readPayload()).as("column count").containsExactly(1);

            slowClient.sendBytes(
                    Bytes.concat(encodeQuery(INSERT_STATEMENT), RawClient.encodePacket(new byte[] {COM_QUIT})));
            while (!root.queryRow("SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'guest'")
                    .equals(List.of(1L))) {
                Thread.sleep(5);
            }
        }

        assertThat(root.queryRow("SELECT COUNT(*) FROM seat")).containsExactly(0L);
    }

    private void assertOkResponse() throws IOException {
        assertThat(client.readPayload()).startsWith(OK_HEADER);
    }

    private static byte[] encodeQuery(String sql) {
        return RawClient.encodePacket(RawClient.encodeCommand(COM_QUERY, sql));
    }
}
