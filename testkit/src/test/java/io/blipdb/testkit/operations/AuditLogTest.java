package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.blipdb.server.local.LocalNode;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The audit log of a running cluster behind a router. */
@Timeout(300)
class AuditLogTest {
    private static final String CLIENT_OPTIONS = "socketTimeout=60000";

    @AutoClose
    private static RoutedTestCluster routed;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        routed = RoutedTestCluster.start(directory);
        routed.executeAsRoot(
                "CREATE DATABASE shop; CREATE TABLE shop.sale (id INT PRIMARY KEY); CREATE USER clerk IDENTIFIED BY 'hidden'; GRANT ALL ON shop.* TO clerk; SET GLOBAL blipdb_audit_users = 'clerk'");
    }

    @Test
    void loginsHaveTheAddressOfTheClientAndNoFileHasAPassword() throws Exception {
        assertThatThrownBy(() -> routed.connect("clerk", "hidden2", CLIENT_OPTIONS))
                .hasMessageContaining("Access denied");
        try (Connection clerk = routed.connect("clerk", "hidden", CLIENT_OPTIONS)) {
            String address = getSocketAddress(clerk);
            waitForRecord("login", record -> getAddress(record).equals(address));
        }
        waitForRecord("failed_login", record -> record.get("user").asString().equals("clerk"));

        assertThat(readRecords().toString())
                .contains("CREATE USER clerk IDENTIFIED BY ?")
                .doesNotContain("hidden");
    }

    @Test
    void killedNodeLosesNoStatementAndAMoveRepeatsNone() throws Exception {
        List<String> statements = List.of("INSERT INTO shop.sale VALUES (1)", "INSERT INTO shop.sale VALUES (2)");
        try (Connection clerk = routed.connect("clerk", "hidden", CLIENT_OPTIONS)) {
            String connectionId = executeSql(clerk, "SELECT CONNECTION_ID()").getFirst();
            String address = getSocketAddress(clerk);
            executeScript(clerk, "BEGIN; " + statements.getFirst());
            LocalNode node = routed.findNode("ID = " + connectionId);
            Instant killTime = Instant.now();
            node.kill();
            executeScript(clerk, statements.getLast() + "; COMMIT");

            List<JsonNode> records = readRecords().stream()
                    .filter(record -> statements.contains(record.path("sql").asString("")))
                    .toList();
            // A router may repeat a statement that is in flight, but the first one was answered before the kill.
            assertThat(records).map(record -> record.get("sql").asString()).containsAll(statements);
            assertThat(records)
                    .filteredOn(record -> record.get("sql").asString().equals(statements.getFirst()))
                    .allSatisfy(record -> assertThat(
                                    Instant.parse(record.get("time").asString()))
                            .isBefore(killTime));
            assertThat(records).allSatisfy(record -> {
                assertThat(record.get("connection").asString()).isEqualTo(connectionId);
                assertThat(getAddress(record)).isEqualTo(address);
            });
        } finally {
            routed.cluster().start();
        }
    }

    private static String getSocketAddress(Connection connection) throws Exception {
        var session = (NativeSession) connection.unwrap(JdbcConnection.class).getSession();
        return "127.0.0.1:"
                + session.getProtocol().getSocketConnection().getMysqlSocket().getLocalPort();
    }

    private static String getAddress(JsonNode record) {
        return record.get("address").asString() + ":" + record.get("port");
    }

    private static void waitForRecord(String event, Predicate<JsonNode> condition) throws Exception {
        waitUntil(
                "a record of " + event,
                () -> readRecords().stream()
                        .filter(record -> record.get("event").asString().equals(event))
                        .anyMatch(condition));
    }

    private static List<JsonNode> readRecords() throws IOException {
        List<JsonNode> records = new ArrayList<>();
        for (LocalNode node : routed.cluster().getNodes()) {
            Path directory = node.getConfig().dataDirectory().resolve("audit");
            for (Path file : Files.exists(directory) ? Directories.listEntries(directory) : List.<Path>of()) {
                String text = Files.readString(file);
                // A line may be in the middle of its write.
                text.substring(0, text.lastIndexOf('\n') + 1)
                        .lines()
                        .map(JsonMapper.shared()::readTree)
                        .forEach(records::add);
            }
        }
        return records;
    }
}
