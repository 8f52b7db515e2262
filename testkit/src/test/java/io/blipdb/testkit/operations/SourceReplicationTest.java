package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster of three nodes follows real servers. */
@Execution(ExecutionMode.SAME_THREAD)
class SourceReplicationTest {
    private static final Map<Product, SourceServer> SOURCES = new EnumMap<>(Product.class);
    private static LocalCluster cluster;

    private LocalNode node = cluster.getNode("node1");
    private SourceServer source;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = Operator.createCluster(directory.resolve("cluster"), 3);
        cluster.start();
        for (Product product : Product.values()) {
            SOURCES.put(product, new SourceServer(product, directory.resolve(product.name())));
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        SOURCES.values().forEach(SourceServer::close);
        cluster.close();
    }

    @AfterEach
    void resetReplication() throws Exception {
        for (String sql : List.of(
                "STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF", "DROP DATABASE IF EXISTS shop")) {
            executeSql(node, sql);
        }
        assertThat(executeSql(node, "SHOW REPLICA STATUS")).isEmpty();
        for (LocalNode member : cluster.getNodes()) {
            assertThat(Files.readString(member.getLogFile())).doesNotContain(SourceServer.PASSWORD);
        }
    }

    @ParameterizedTest
    @CsvSource({"MYSQL, FULL", "MYSQL, MINIMAL", "MARIADB, FULL"})
    void everyColumnTypeArrivesUnchanged(Product product, String rowImage) throws Exception {
        startReplication(product, false);
        source.executeSql("SET binlog_row_image = " + rowImage + "; " + ColumnTypes.SCRIPT);
        if (product == Product.MYSQL) {
            source.executeSql(
                    "UPDATE shop.typed SET j = JSON_ARRAY(1.50, DATE '2020-01-02', TIMESTAMP '2020-01-02 03:04:05.6') WHERE id = 1");
        }

        assertSameRows(ColumnTypes.QUERY);
        assertSameRows("SELECT id, u8, d30, c FROM shop.keyless ORDER BY id");
    }

    @ParameterizedTest
    @EnumSource
    void definitionsCascadesAndCountersFollowTheSource(Product product) throws Exception {
        startReplication(product, true);
        source.executeSql("""
                USE shop;
                CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20));
                CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE);
                INSERT INTO parent (name) VALUES ('a'), ('b'), ('c');
                INSERT INTO child VALUES (1, 1), (2, 2), (3, 3);
                BEGIN; DELETE FROM parent WHERE id = 1; SAVEPOINT s; DELETE FROM child; ROLLBACK TO s;
                SET foreign_key_checks = 0; DELETE FROM parent WHERE id = 2; INSERT INTO child VALUES (4, 99);
                SET foreign_key_checks = 1; COMMIT;
                FLUSH BINARY LOGS;
                SET timestamp = 1700000000.25, time_zone = '+02:00', sql_mode = 'ANSI_QUOTES';
                ALTER TABLE "parent" ADD "créé" DATETIME(2) NOT NULL DEFAULT CURRENT_TIMESTAMP(2), MODIFY name VARCHAR(30);
                INSERT INTO parent (id, name) VALUES (5000, 'd');
                CREATE TABLE old_rows (id INT PRIMARY KEY); INSERT INTO old_rows VALUES (1); TRUNCATE old_rows;
                RENAME TABLE old_rows TO new_rows; INSERT INTO new_rows VALUES (1); ANALYZE TABLE new_rows;
                CREATE VIEW names AS SELECT name FROM parent;
                CREATE TABLE dropped (id INT); DROP TABLE dropped;
                CREATE USER clerk; GRANT SELECT ON shop.* TO clerk; FLUSH PRIVILEGES; DROP USER clerk""");

        for (String table : List.of("parent", "child", "new_rows", "names")) {
            assertSameRows("SELECT * FROM shop." + table + " ORDER BY 1");
        }
        assertSameRows("SHOW TABLES FROM shop");
        assertThat(readStatus("Executed_Gtid_Set")).isEqualTo(source.readGtidSet());
        executeSql(cluster.getNode("node2"), "INSERT INTO shop.parent (name) VALUES ('local')");
        assertThat(executeSql(node, "SELECT name FROM shop.parent WHERE id > 5000"))
                .containsExactly("local");
    }

    @Test
    void typesAndSequencesOfMariaDbFollowTheSource() throws Exception {
        startReplication(Product.MARIADB, true);
        source.executeSql("""
                USE shop;
                CREATE SEQUENCE numbers CACHE 10;
                CREATE TABLE hosts (n BIGINT, id UUID PRIMARY KEY, v4 INET4, v6 INET6);
                INSERT INTO hosts VALUES (NEXTVAL(numbers), '123e4567-e89b-12d3-a456-426614174000', '10.1.0.0', '2001:db8::'),
                  (NEXTVAL(numbers), '018f4e2a-7b3c-7d4e-8f50-616263646500', '0.0.0.0', '::1'), (NEXTVAL(numbers), UUID(), NULL, NULL);
                UPDATE hosts SET n = SETVAL(numbers, 500) WHERE n = 1;
                CREATE TABLE days (d DATE PRIMARY KEY, t DATETIME(2), p POINT);
                INSERT INTO days VALUES ('1980-00-00', '1980-05-00 01:02:03.45', POINT(1, 2)), ('2020-00-15', NULL, NULL);
                UPDATE days SET t = d WHERE t IS NULL""");

        assertSameRows("SELECT CONCAT(d), CONCAT(t), HEX(p) FROM shop.days ORDER BY d");
        assertSameRows("SELECT n, CONCAT(id), CONCAT(v4), CONCAT(v6) FROM shop.hosts ORDER BY n");
        assertSameRows("SELECT next_not_cached_value FROM shop.numbers");
        assertThat(Long.parseLong(
                        executeSql(node, "SELECT NEXTVAL(shop.numbers)").getFirst()))
                .isGreaterThan(500);
    }

    /** The tables have no key, so a repeated transaction would add a row, and a repeated rename would swap them back. */
    @ParameterizedTest
    @CsvSource({"MYSQL, false", "MARIADB, true"})
    void eachTransactionAppliesOnceThroughFaults(Product product, boolean usesGtids) throws Exception {
        startReplication(product, usesGtids);
        source.executeSql("CREATE TABLE shop.a (n INT); CREATE TABLE shop.b (n INT)");
        var isStopping = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> writer = executor.submit(() -> writeUntil(isStopping));
            try {
                LocalNode owner = waitForOtherOwner(null);
                owner.kill();
                LocalNode secondOwner = waitForOtherOwner(owner);
                owner.start();
                owner.awaitReady(Duration.ofMinutes(1));
                Operator.sendSignal("STOP", List.of(secondOwner));
                try {
                    waitForOtherOwner(secondOwner);
                } finally {
                    Operator.sendSignal("CONT", List.of(secondOwner));
                }
                secondOwner.awaitReady(Duration.ofMinutes(1));
                executeSql(node, "STOP REPLICA");
                executeSql(node, "START REPLICA");
            } finally {
                isStopping.set(true);
            }
            assertThat(writer.get()).isPositive();
        }
        source.restart();
        source.executeSql("INSERT INTO shop.a VALUES (-1)");

        assertSameRows("SELECT * FROM shop.a ORDER BY n");
        assertSameRows("SELECT * FROM shop.b ORDER BY n");
    }

    /** With the binary log, each transaction of a batch commits by itself, so the stop falls within a batch. */
    @Test
    void gracefulStopOfTheApplyingNodeDoesNotStopReplication() throws Exception {
        startReplication(Product.MARIADB, false);
        source.executeSql("CREATE TABLE shop.a (n INT)");
        assertSameRows("SHOW TABLES FROM shop");
        executeSql(node, "STOP REPLICA");
        source.executeSql("INSERT INTO shop.a VALUES (1); ".repeat(3000) + "INSERT INTO shop.a VALUES (2)");
        executeSql(node, "SET GLOBAL log_bin = ON");
        try {
            executeSql(node, "START REPLICA");
            Operator.waitUntil(
                    "a row is applied",
                    () -> !executeSql(node, "SELECT n FROM shop.a LIMIT 1").isEmpty()
                            && readStatus("Replica_IO_State").startsWith("Running on "));
            LocalNode owner = cluster.getNode(readStatus("Replica_IO_State").replace("Running on ", ""));

            owner.stop();
            owner.start();
            owner.awaitReady(Duration.ofMinutes(1));

            assertThat(readStatus("Last_Error")).isEmpty();
        } finally {
            executeSql(node, "SET GLOBAL log_bin = OFF");
        }
        assertSameRows("SELECT COUNT(*), SUM(n) FROM shop.a");
    }

    /** With a backlog of definitions, a stop often falls within one, or between one and its position. */
    @Test
    void interruptedDefinitionsApplyOnce() throws Exception {
        startReplication(Product.MARIADB, false);
        source.executeSql(
                "USE shop; CREATE TABLE a (n INT PRIMARY KEY); CREATE TABLE b LIKE a; INSERT INTO a SELECT seq FROM seq_1_to_100");
        assertSameRows("SELECT * FROM shop.a ORDER BY n");
        executeSql(node, "STOP REPLICA");
        for (int round = 0; round < 60; round++) {
            source.executeSql("USE shop; ALTER TABLE a ADD INDEX extra (n DESC); RENAME TABLE a TO c, b TO a, c TO b; "
                    + "ALTER TABLE b DROP INDEX extra; CREATE VIEW v AS SELECT 1; DROP VIEW v; INSERT INTO b VALUES (-"
                    + round + ")");
        }
        String endOffset = source.readLogEnd().getLast();
        for (int stopCount = 0;
                stopCount < 25 && !readStatus("Exec_Source_Log_Pos").equals(endOffset);
                stopCount++) {
            String offset = readStatus("Exec_Source_Log_Pos");
            executeSql(node, "START REPLICA");
            Operator.waitUntil("the position moves", () -> {
                assertThat(readStatus("Last_Error")).isEmpty();
                return !readStatus("Exec_Source_Log_Pos").equals(offset);
            });
            executeSql(node, "STOP REPLICA");
            assertThat(readStatus("Last_Error")).isEmpty();
        }
        executeSql(node, "START REPLICA");

        assertSameRows("SELECT * FROM shop.a ORDER BY n");
        assertSameRows("SELECT * FROM shop.b ORDER BY n");
    }

    @Test
    void eventThatCannotBeAppliedStopsReplicationRightBeforeIt() throws Exception {
        startReplication(Product.MARIADB, true);
        source.executeSql("CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)");
        assertSameRows("SELECT * FROM shop.t");
        executeSql(node, "STOP REPLICA");
        executeSql(node, "INSERT INTO shop.t VALUES (3, 0)");
        source.executeSql(
                "INSERT INTO shop.t VALUES (1, 1); INSERT INTO shop.t VALUES (2, 1); INSERT INTO shop.t VALUES (5, 1), (3, 1)");
        String gtid = source.readGtidSet();
        source.executeSql("INSERT INTO shop.t VALUES (4, 1)");
        executeSql(node, "START REPLICA");

        assertThat(waitForError()).contains("GTID " + gtid, "Duplicate entry '3'");
        assertThat(executeSql(node, "SELECT id FROM shop.t ORDER BY id")).containsExactly("1", "2", "3");
        executeSql(node, "DELETE FROM shop.t WHERE id = 3");
        executeSql(node, "START REPLICA");
        assertSameRows("SELECT * FROM shop.t ORDER BY id");

        assertStopsAt("SET binlog_format = STATEMENT; DELETE FROM shop.t WHERE id = 5", "binlog_format = ROW");
        assertStopsAt("CREATE EVENT shop.g ON SCHEDULE EVERY 1 DAY DISABLE DO SET @a = 'text'", "EVENT");
        assertStopsAt(
                "XA START 'x'; INSERT INTO shop.t VALUES (9, 9); XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'", "XA");
        executeSql(node, "DELETE FROM shop.t WHERE id = 1");
        assertStopsAt("UPDATE shop.t SET n = 2 WHERE id = 1", "Can't find record in 'shop.t'");
        executeSql(node, "UPDATE shop.t SET n = 8");
        assertStopsAt(
                "SET sql_log_bin = 0; UPDATE shop.t SET n = id; SET sql_log_bin = 1; ALTER TABLE shop.t ADD UNIQUE (n)",
                "Duplicate entry '8'");
        executeSql(node, "ALTER TABLE shop.t MODIFY n BIGINT");
        assertStopsAt("INSERT INTO shop.t VALUES (20, 20)", "Column shop.t.n is bigint here");
        assertStopsAt(
                "SET sql_mode = 'ALLOW_INVALID_DATES'; CREATE TABLE shop.d (d DATE); INSERT INTO shop.d VALUES ('2020-02-31')",
                "invalid dates, as in shop.d");
    }

    @Test
    void badSettingsAreRefusedOrReported() throws Exception {
        assertThatThrownBy(() -> executeSql(node, "START REPLICA")).hasMessageContaining("not configured");
        startReplication(Product.MYSQL, false);
        assertThatThrownBy(() -> changeSource("SOURCE_PORT = 1")).hasMessageContaining("STOP REPLICA first");
        executeSql(node, "CREATE USER visitor");
        try (Connection visitor =
                DriverManager.getConnection("jdbc:mysql://" + node.getMember().getSqlAddress(), "visitor", "")) {
            assertThatThrownBy(() -> executeSql(visitor, "STOP REPLICA")).hasMessageContaining("SUPER");
            assertThatThrownBy(() -> executeSql(visitor, "SHOW REPLICA STATUS"))
                    .hasMessageContaining("REPLICATION CLIENT");
        }
        executeSql(node, "STOP SLAVE");
        assertThatThrownBy(() -> changeSource("SOURCE_PORT = 70000")).hasMessageContaining("from 1 to 65535");
        assertThatThrownBy(() -> changeSource("SOURCE_DELAY = 5")).hasMessageContaining("SOURCE_DELAY");
        assertThatThrownBy(() -> changeSource("SOURCE_GTID_SET = 'x'")).hasMessageContaining("Malformed GTID");
        assertThatThrownBy(() -> changeSource("SOURCE_AUTO_POSITION = 1"))
                .hasMessageContaining("needs SOURCE_GTID_SET");

        executeSql(node, "CHANGE MASTER TO MASTER_PASSWORD = '" + SourceServer.PASSWORD + "-wrong'");
        executeSql(node, "START SLAVE");
        Operator.waitUntil("the login fails", () -> readStatus("Last_IO_Error").contains("Access denied"));
        assertThat(String.join(" ", executeSql(node, "SHOW REPLICA STATUS"))).doesNotContain(SourceServer.PASSWORD);

        executeSql(node, "STOP REPLICA");
        changeSource("SOURCE_SSL = 1, SOURCE_SSL_VERIFY_SERVER_CERT = 0, SOURCE_PASSWORD = '" + SourceServer.PASSWORD
                + "', SOURCE_LOG_FILE = 'binlog.999999'");
        executeSql(node, "START REPLICA");
        assertThat(waitForError()).contains("Could not find first log file name");
    }

    @Test
    void sourceWithoutTlsIsRefusedUnlessAllowed() throws Exception {
        changeSource("SOURCE_HOST = '127.0.0.1', SOURCE_USER = 'follower', SOURCE_GTID_SET = '', SOURCE_PORT = "
                + SOURCES.get(Product.MARIADB).getPort());
        executeSql(node, "START REPLICA");
        Operator.waitUntil("TLS fails", () -> readStatus("Last_IO_Error").contains("does not support SSL"));
    }

    @Test
    void sourceThatOffersOnlyTls13IsFollowedWithoutVerification(@TempDir Path directory) throws Exception {
        try (var followed = new FollowedSource(Product.MYSQL, directory, "UTC");
                Connection connection = Operator.openConnection(followed.getNode())) {
            followed.getSource().executeSql("SET GLOBAL tls_version = 'TLSv1.3'; ALTER INSTANCE RELOAD TLS");
            followed.startAt(followed.getSource().readLogEnd());
            followed.getSource().executeSql("CREATE DATABASE shop");
            Operator.waitUntil(
                    "the follower fails or applies",
                    () -> !SourceServer.readReplicaStatus(connection)
                                    .get("Last_IO_Error")
                                    .isEmpty()
                            || executeSql(connection, "SHOW DATABASES").contains("shop"));

            assertThat(SourceServer.readReplicaStatus(connection).get("Last_IO_Error"))
                    .as("the connection's error")
                    .isEmpty();
        }
    }

    private void startReplication(Product product, boolean usesGtids) throws Exception {
        source = SOURCES.get(product);
        source.executeSql("DROP DATABASE IF EXISTS shop");
        List<String> end = source.readLogEnd();
        changeSource(
                "SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 0, SOURCE_USER = 'follower', SOURCE_PASSWORD = '%s', %s"
                        .formatted(
                                source.getPort(),
                                SourceServer.PASSWORD,
                                usesGtids
                                        ? "SOURCE_GTID_SET = '" + source.readGtidSet() + "'"
                                        : "SOURCE_LOG_FILE = '" + end.getFirst() + "', SOURCE_LOG_POS = "
                                                + end.getLast()));
        executeSql(node, "SET GLOBAL read_only = ON");
        executeSql(node, "START REPLICA");
        source.executeSql("CREATE DATABASE shop");
    }

    private void changeSource(String options) throws SQLException {
        executeSql(node, "CHANGE REPLICATION SOURCE TO " + options);
    }

    /** Then skips everything that the source has logged. */
    private void assertStopsAt(String script, String expectedMessage) throws Exception {
        source.executeSql(script);
        assertThat(waitForError()).contains(expectedMessage, "GTID 0-1-");
        changeSource("SOURCE_GTID_SET = '" + source.readGtidSet() + "'");
        executeSql(node, "START REPLICA");
    }

    private String waitForError() throws Exception {
        Operator.waitUntil(
                "replication stops", () -> readStatus("Replica_SQL_Running").equals("No"));
        return readStatus("Last_Error");
    }

    private int writeUntil(AtomicBoolean isStopping) throws Exception {
        int count = 0;
        try (Connection connection = source.openConnection()) {
            while (!isStopping.get()) {
                executeSql(connection, "INSERT INTO shop.a (n) VALUES (" + count++ + ")");
                if (count % 100 == 0) {
                    executeSql(connection, "RENAME TABLE shop.a TO shop.c, shop.b TO shop.a, shop.c TO shop.b");
                }
                if (count % 300 == 0) {
                    executeSql(connection, "ALTER TABLE shop.a ADD INDEX by_number (n)");
                    executeSql(connection, "ALTER TABLE shop.a DROP INDEX by_number");
                }
                Thread.sleep(5);
            }
        }
        return count;
    }

    /** Waits until a node other than {@code previous} applies events, and returns it. */
    private LocalNode waitForOtherOwner(LocalNode previous) throws Exception {
        node = cluster.getNodes().stream()
                .filter(member -> !member.equals(previous))
                .findFirst()
                .orElseThrow();
        Operator.waitUntil("another node applies", () -> {
            assertThat(readStatus("Last_Error")).isEmpty();
            return readStatus("Replica_IO_Running").equals("Yes")
                    && (previous == null || !readStatus("Replica_IO_State").endsWith(previous.getName()));
        });
        String offset = readStatus("Exec_Source_Log_Pos");
        Operator.waitUntil(
                "the position moves", () -> !readStatus("Exec_Source_Log_Pos").equals(offset));
        return cluster.getNode(readStatus("Replica_IO_State").replace("Running on ", ""));
    }

    private void assertSameRows(String query) throws Exception {
        Operator.waitUntil("the cluster catches up", () -> {
            assertThat(readStatus("Last_Error")).isEmpty();
            return List.of(readStatus("Source_Log_File"), readStatus("Exec_Source_Log_Pos"))
                    .equals(source.readLogEnd());
        });
        try (Connection connection = source.openConnection()) {
            assertThat(executeSql(cluster.getNode("node3"), query)).isEqualTo(executeSql(connection, query));
        }
    }

    private String readStatus(String column) throws SQLException {
        try (Connection connection = Operator.openConnection(node);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SHOW REPLICA STATUS")) {
            assertThat(row.next()).isTrue();
            return row.getString(column);
        }
    }
}
