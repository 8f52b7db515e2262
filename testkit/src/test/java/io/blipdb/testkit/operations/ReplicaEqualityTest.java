package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.operations.ReplicationScenarios.Scenario;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The statements that BlipDB accepts give a real replica equal tables, or stop it at an ALTER TABLE that it refuses. */
class ReplicaEqualityTest {
    /** Each script leaves the table or view %s, and must not stop the replica. BlipDB may refuse its ALTER TABLE. */
    private static final List<String> SCRIPTS = List.of(
            "SET sql_mode = 'NO_BACKSLASH_ESCAPES'; CREATE VIEW %s AS SELECT NULLIF(LENGTH('c\\d') + 0e0, 0) AS n",
            "SET sql_mode = 'NO_BACKSLASH_ESCAPES'; CREATE TABLE %s (e ENUM('c\\d')) COLLATE utf8mb4_bin SELECT 'c\\d' AS e",
            "CREATE TABLE %1$s (s CHAR(1), v VARCHAR(2) PRIMARY KEY); INSERT INTO %1$s (v) VALUES ('a'), ('a ')",
            "CREATE TABLE %1$s (v VARCHAR(2) PRIMARY KEY) CHARSET utf8mb4; INSERT INTO %1$s VALUES ('a'), ('a ')",
            "CREATE TABLE %1$s (id INT); INSERT INTO %1$s VALUES (1); ALTER TABLE %1$s ADD a INT /*M! DEFAULT 6 */, ADD b INT /*!80000 DEFAULT 7 */",
            "CREATE TABLE %s (id INT REFERENCES missing (id))",
            "CREATE TABLE %1$s (id INT); INSERT INTO %1$s VALUES (1); ALTER TABLE %1$s ADD n INT AS (id / 3 * 3 = id) STORED",
            "CREATE TABLE %1$s (s CHAR(9)); ALTER TABLE %1$s ADD v VARCHAR(9) AS (UPPER(s)) STORED",
            "CREATE TABLE %1$s (d DATE); ALTER TABLE %1$s ADD n INT AS (EXTRACT(WEEK FROM d)) STORED",
            "CREATE TABLE %1$s (u INT UNSIGNED, n INT AS (u - 1)); ALTER TABLE %1$s ADD KEY (n)",
            "CREATE TABLE %1$s (s TEXT); INSERT INTO %1$s VALUES ('2.5'); ALTER TABLE %1$s ADD n INT AS (JSON_EXTRACT(s, '$')) STORED",
            "CREATE TABLE %1$s (s TEXT); INSERT INTO %1$s VALUES ('[true]'); ALTER TABLE %1$s ADD v CHAR(9) AS (JSON_VALUE(s, '$[0]')) STORED",
            "CREATE TABLE %1$s (s VARCHAR(9), n INT AS (s = 'A') STORED); INSERT INTO %1$s (s) VALUES ('a'); ALTER TABLE %1$s MODIFY s VARCHAR(9) COLLATE utf8mb4_bin",
            "CREATE TABLE %1$s (id INT); INSERT INTO %1$s VALUES (1); SET timestamp = 1700000000.25; ALTER TABLE %1$s ADD d DATETIME(6) DEFAULT (NOW())",
            "CREATE TABLE %1$s (c DATETIME(6)); INSERT INTO %1$s VALUES ('2024-12-31 23:59:59.7'); ALTER TABLE %1$s MODIFY c DATETIME",
            "CREATE TABLE %1$s (n INT(2) ZEROFILL, s TEXT AS (CONCAT('x', n)) STORED); INSERT INTO %1$s (n) VALUES (5); ALTER TABLE %1$s MODIFY n INT(4) ZEROFILL",
            "CREATE TABLE %1$s (c FLOAT); INSERT INTO %1$s VALUES (1.005); ALTER TABLE %1$s MODIFY c FLOAT(7,2)",
            "CREATE TABLE %1$s (id INT); INSERT INTO %1$s VALUES (1); ALTER TABLE %1$s ADD c JSON NOT NULL",
            "CREATE TABLE %1$s (id INT); INSERT INTO %1$s VALUES (1); ALTER TABLE %1$s ADD c TEXT DEFAULT ''",
            "CREATE TABLE %1$s (c ENUM('é')); INSERT INTO %1$s VALUES (1); ALTER TABLE %1$s CONVERT TO CHARACTER SET latin1",
            "CREATE TABLE %1$s (id INT, name CHAR(1) NOT NULL UNIQUE); INSERT INTO %1$s VALUES (0, 'b'), (0, 'a'); ALTER TABLE %1$s MODIFY id INT AUTO_INCREMENT UNIQUE");

    /** Like {@link #SCRIPTS}, but BlipDB must accept each statement. */
    private static final List<String> ACCEPTED_SCRIPTS = List.of(
            "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (id INT)",
            "SET @n = 5; PREPARE creation FROM 'CREATE TABLE %s (n INT) SELECT ? AS n'; EXECUTE creation USING @n",
            "CREATE TABLE %s (s CHAR(1)) SELECT 'a' AS s",
            "CREATE TABLE %s (s CHAR(9), v VARCHAR(9) AS (UPPER(RTRIM(s))) STORED, w VARCHAR(9) AS (UPPER(s)))",
            "CREATE TABLE %1$s (n INT AUTO_INCREMENT PRIMARY KEY) SELECT 1 AS v UNION SELECT 2; INSERT INTO %1$s (v) VALUES (3)",
            "CREATE TABLE %1$s SELECT 1 AS v FROM DUAL WHERE FALSE; INSERT INTO %1$s VALUES (3)",
            "CREATE DATABASE %1$s /*!80016 DEFAULT ENCRYPTION='N' */; CREATE TABLE %1$s (id INT, KEY (id) /*!80000 INVISIBLE */); ALTER TABLE %1$s DROP KEY id",
            "CREATE TABLE %1$s (s TEXT); INSERT INTO %1$s VALUES ('12'); ALTER TABLE %1$s ADD n INT AS (TRIM(s)) STORED",
            "CREATE TABLE %1$s (n INT); INSERT INTO %1$s VALUES (2); ALTER TABLE %1$s RENAME COLUMN n TO m, ADD b INT DEFAULT 3, ADD c INT DEFAULT (b * m)");

    private Connection source;
    private SourceServer replica;
    private LocalNode node;

    @ParameterizedTest
    @EnumSource
    void tablesAreEqualOrTheReplicaRefusesTheStatement(Product product, @TempDir Path directory) throws Exception {
        var generator = new ReplicationScenarios(product, ReplicationScenarios.SEED);
        List<String> failures = new ArrayList<>();
        int alterStopCount = 0;
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1);
                var server = new SourceServer(
                        product,
                        directory.resolve("replica"),
                        product == Product.MYSQL ? "--replica-parallel-workers=0" : "--slave-parallel-threads=0")) {
            cluster.start();
            node = cluster.getNode("node1");
            replica = server;
            replica.executeSql("CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'");
            try (Connection sourceConnection = Operator.openConnection(node);
                    Connection replicaConnection = replica.openConnection()) {
                source = sourceConnection;
                Operator.executeScript(
                        source,
                        "CREATE USER follower IDENTIFIED WITH mysql_native_password BY '%s'; GRANT REPLICATION SLAVE ON *.* TO follower; SET GLOBAL binlog_dialect = '%s', log_bin = ON"
                                .formatted(SourceServer.PASSWORD, product));
                startAtLogEnd();
                Operator.executeScript(source, "CREATE DATABASE shop; USE shop");
                if (product == Product.MARIADB) {
                    assertThatThrownBy(() ->
                                    executeSql(source, "CREATE TABLE padded (s CHAR(9), v TEXT AS (UPPER(s)) STORED)"))
                            .hasMessageContaining("PAD_CHAR_TO_FULL_LENGTH");
                }
                for (int index = 0; index < ACCEPTED_SCRIPTS.size(); index++) {
                    String table = "accepted" + index;
                    String script = ACCEPTED_SCRIPTS.get(index).formatted(table);
                    var scenario = new Scenario(table, List.of(script), false);
                    Operator.executeScript(source, script);
                    scenario.findFailure(
                                    waitForReplica(replicaConnection),
                                    readTable(source, scenario, product),
                                    readTable(replicaConnection, scenario, product))
                            .ifPresent(failures::add);
                }
                for (Scenario scenario : Iterables.concat(
                        createFixedScenarios(),
                        generator.createRowScenarios(),
                        generator.createAlterScenarios(ReplicationScenarios.ALTER_COUNT))) {
                    scenario.executeUnlessRefused(source);
                    String error = waitForReplica(replicaConnection);
                    if (!error.isEmpty()) {
                        startAtLogEnd();
                    }
                    if (scenario.altersTable() && error.contains("ALTER TABLE")) {
                        alterStopCount++;
                    } else {
                        scenario.findFailure(
                                        error,
                                        readTable(source, scenario, product),
                                        readTable(replicaConnection, scenario, product))
                                .ifPresent(failures::add);
                    }
                }
            }
        }

        assertThat(String.join("\n", failures))
                .as("%s, seed %d", product, ReplicationScenarios.SEED)
                .isEmpty();
        assertThat(alterStopCount).as("stops at ALTER TABLE").isLessThan(ReplicationScenarios.ALTER_COUNT / 10);
    }

    private static List<Scenario> createFixedScenarios() {
        List<Scenario> scenarios = new ArrayList<>();
        for (String script : SCRIPTS) {
            String table = "fixed" + scenarios.size();
            scenarios.add(
                    new Scenario(table, List.of(("SET sql_mode = ''; " + script.formatted(table)).split("; ")), false));
        }
        return scenarios;
    }

    /** MariaDB has the default collation under another name, JSON as text, and shows no negative zero. */
    private static List<String> readTable(Connection connection, Scenario scenario, Product product)
            throws SQLException {
        return TableContents.readTable(connection, "shop", scenario.tableName()).stream()
                .map(line -> line.replace("uca1400_nopad_ai_ci", "0900_ai_ci"))
                .map(line -> product == Product.MARIADB
                        ? line.replaceFirst("json(, \\w+), null", "longtext$1, utf8mb4_bin")
                                .replace("-0.0]", "0.0]")
                        : line)
                .toList();
    }

    private void startAtLogEnd() throws SQLException {
        List<String> end = executeSql(source, "SHOW BINARY LOG STATUS");
        replica.executeSql("STOP REPLICA; RESET REPLICA");
        replica.changeSource(node, "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s".formatted(end.get(0), end.get(1)));
        replica.executeSql("START REPLICA");
    }

    /** Returns the error that stops the replica before the end of the log, or else "". */
    private String waitForReplica(Connection connection) throws Exception {
        List<String> end = executeSql(source, "SHOW BINARY LOG STATUS");
        Operator.waitUntil("the replica stops or reaches " + end, () -> {
            Map<String, String> status = SourceServer.readReplicaStatus(connection);
            return !status.get("Last_SQL_Error").isEmpty() || SourceServer.hasReached(status, end);
        });
        return SourceServer.readReplicaStatus(connection).get("Last_SQL_Error");
    }
}
