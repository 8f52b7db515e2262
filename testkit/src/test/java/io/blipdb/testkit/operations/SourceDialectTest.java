package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements and events that mean something else on a followed server than on BlipDB give equal rows, or a stop. */
@Execution(ExecutionMode.SAME_THREAD)
class SourceDialectTest {
    private static final Map<Product, FollowedSource> PAIRS = new EnumMap<>(Product.class);

    @TempDir
    private static Path directory;

    private static int databaseCount;

    private final String database = "shop" + databaseCount++;
    private FollowedSource followed;

    @BeforeAll
    static void startServers() throws Exception {
        for (Product product : Product.values()) {
            PAIRS.put(
                    product,
                    new FollowedSource(
                            product, directory.resolve(product.name()), product == Product.MARIADB ? "JST-9" : "UTC"));
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        for (FollowedSource pair : PAIRS.values()) {
            pair.close();
        }
    }

    @ParameterizedTest(name = "{0}: {1}")
    @CsvFileSource(resources = "/replication/source-dialects.csv", delimiter = '|', quoteCharacter = '~')
    void tableIsEqualOrReplicationStops(Product product, String description, String expectedError, String script)
            throws Exception {
        createDatabase(product);

        String error = applyScript(script);

        if (expectedError == null) {
            assertThat(error).isEmpty();
            assertEqualTable();
        } else {
            assertThat(error).contains(expectedError);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CONCAT(ROUND(price, 3))",
                "CONCAT(IF(id > 0, id, price))",
                "GREATEST(id, '3')",
                "EXTRACT(HOUR FROM duration)",
                "CONCAT(id) = '125 '"
            })
    void storedColumnHasTheValueOfMariaDbOrReplicationStops(String expression) throws Exception {
        createDatabase(Product.MARIADB);

        String error = applyScript("""
                SET time_zone = '+00:00'; CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(9, 2), duration TIME);
                INSERT INTO t VALUES (125, 2.5, '25:30:00'); ALTER TABLE t ADD result TEXT AS (%s) STORED""".formatted(expression));

        if (error.isEmpty()) {
            String query = "SELECT result FROM " + database + ".t";
            try (Connection source = followed.getSource().openConnection()) {
                assertThat(executeSql(followed.getNode(), query))
                        .as("the source's value")
                        .isEqualTo(executeSql(source, query));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void damagedEventStopsReplication(Product product) throws Exception {
        createDatabase(product);
        assertThat(applyScript("CREATE TABLE t (id INT PRIMARY KEY, name TEXT)"))
                .isEmpty();
        executeSql(followed.getNode(), "STOP REPLICA");
        Path file = directory.resolve(
                product + "/source/data/" + followed.getSource().readLogEnd().getFirst());
        executeOnSource("INSERT INTO t VALUES (1, 'AAAAAAAA'); FLUSH BINARY LOGS");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("AAAAAAAA", "AAAABAAA"), ISO_8859_1);
        executeSql(followed.getNode(), "START REPLICA");

        assertThat(applyScript("DO 0")).contains("checksum", "GTID");
        assertThat(executeSql(followed.getNode(), "SELECT * FROM " + database + ".t"))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void rowThatDiffersFromTheBeforeImageIsNotDeleted(Product product) throws Exception {
        createDatabase(product);
        assertThat(applyScript("CREATE TABLE t (id INT PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'a')"))
                .isEmpty();
        executeSql(followed.getNode(), "UPDATE " + database + ".t SET name = 'A'");

        assertThat(applyScript("DELETE FROM t")).contains("1032", "t.name has another value");
        assertThat(executeSql(followed.getNode(), "SELECT * FROM " + database + ".t"))
                .containsExactly("1", "A");
    }

    @ParameterizedTest
    @EnumSource
    void rowsThatADumpHasRoundedMatchTheirBeforeImages(Product product) throws Exception {
        createDatabase(product);
        executeOnSource("""
                SET sql_log_bin = 0; CREATE TABLE t (id INT, a FLOAT, b FLOAT(12,2), c DOUBLE(20,3), d DOUBLE, j JSON);
                INSERT INTO t VALUES (1, 1234567.89, 1234567.89, 1.0005, 0.1e0 + 0.2e0, JSON_ARRAY(1.50, DATE '2020-01-02')),
                  (2, 0.123456789, 0.1, 123456789012345.678, -0e0, JSON_ARRAY(CAST(1 AS UNSIGNED))), (3, 1e-40, 0, 0, 1e300, NULL);
                CREATE TABLE keyed LIKE t; ALTER TABLE keyed ADD PRIMARY KEY (id); INSERT INTO keyed SELECT * FROM t""");
        copyDatabase();

        assertThat(applyScript("UPDATE t SET id = id + 10; DELETE FROM keyed")).isEmpty();
        assertEqualTable();
    }

    @ParameterizedTest
    @EnumSource
    void otherSignednessOrCharacterSetStopsReplication(Product product) throws Exception {
        createDatabase(product);
        assertThat(applyScript(
                        "CREATE TABLE a (y YEAR, n INT UNSIGNED); CREATE TABLE b (p POINT, s TEXT CHARSET utf8mb3)"))
                .isEmpty();
        executeSql(followed.getNode(), "ALTER TABLE " + database + ".a MODIFY n INT");
        executeSql(followed.getNode(), "ALTER TABLE " + database + ".b MODIFY s TEXT CHARSET latin1");

        assertThat(applyScript("INSERT INTO a VALUES (2000, 3000000000)")).contains("a.n is int here, but unsigned");
        assertThat(applyScript("INSERT INTO b VALUES (NULL, 'é')")).contains("b.s has the character set latin1 here");
    }

    @ParameterizedTest
    @EnumSource
    void currentUserIsTheAccountOnTheSource(Product product) throws Exception {
        createDatabase(product);
        executeOnSource("CREATE USER leaver; GRANT CREATE USER ON *.* TO leaver");
        try (Connection leaver = DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:" + followed.getSource().getPort() + "/", "leaver", "")) {
            executeSql(leaver, "DROP USER CURRENT_USER()");
        }

        assertThat(applyScript("DO 0")).isEmpty();
        assertThat(executeSql(followed.getNode(), "SELECT user FROM mysql.user"))
                .contains("root")
                .doesNotContain("leaver");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK TABLES t READ", "FLUSH TABLES WITH READ LOCK"})
    void rowsWaitForALock(String lockStatement) throws Exception {
        createDatabase(Product.MARIADB);
        assertThat(applyScript("CREATE TABLE t (id INT PRIMARY KEY)")).isEmpty();
        try (Connection holder = Operator.openConnection(followed.getNode())) {
            Operator.executeScript(holder, "USE " + database + "; " + lockStatement);
            executeOnSource("INSERT INTO t VALUES (1)");
            Thread.sleep(500);
            assertThat(executeSql(holder, "SELECT * FROM t")).isEmpty();
        }

        assertThat(applyScript("DO 0")).isEmpty();
        assertEqualTable();
    }

    @Test
    void foreignKeyOfADumpedMyIsamTableStopsReplication() throws Exception {
        createDatabase(Product.MARIADB);
        executeOnSource("""
                SET sql_log_bin = 0; CREATE TABLE p (id INT PRIMARY KEY); CREATE TABLE t (p_id INT) ENGINE = MyISAM;
                INSERT INTO p VALUES (1); INSERT INTO t VALUES (1)""");
        copyDatabase();

        assertThat(applyScript(
                        "ALTER TABLE t ADD FOREIGN KEY (p_id) REFERENCES p (id) ON DELETE CASCADE; DELETE FROM p"))
                .contains("engine ignores");
        assertEqualTable();
    }

    @ParameterizedTest
    @EnumSource
    void temporaryTableThatPrecedesThePositionStopsReplication(Product product) throws Exception {
        createDatabase(product);
        assertThat(applyScript("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)"))
                .isEmpty();
        try (Connection session = followed.getSource().openConnection()) {
            Operator.executeScript(
                    session, "USE " + database + "; SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE t (id INT)");
            followed.startAt(followed.getSource().readLogEnd());

            for (String statement : List.of("TRUNCATE t", "ALTER TABLE t ADD n INT", "CREATE TABLE u LIKE t")) {
                executeSql(session, statement);
                assertThat(applyScript("DO 0")).contains(statement, "temporary table");
            }
            executeSql(session, "DROP TEMPORARY TABLE t");
        }

        assertThat(applyScript("DO 0")).isEmpty();
        assertEqualTable();
    }

    @Test
    void failedReplacementDropsTheTable() throws Exception {
        createDatabase(Product.MARIADB);
        executeOnSource("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)");
        assertThatThrownBy(() -> executeOnSource(
                        "CREATE OR REPLACE TABLE t (id INT PRIMARY KEY) SELECT 2 AS id UNION ALL SELECT 2"))
                .hasMessageContaining("Duplicate entry");

        assertThat(applyScript("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); INSERT INTO t VALUES (3)"))
                .isEmpty();
        assertEqualTable();
    }

    @ParameterizedTest
    @EnumSource
    void tableOfAQueryDoesNotExistWithoutItsRows(Product product) throws Exception {
        createDatabase(product);

        assertThat(applyScript("SET sql_mode = ''; CREATE TABLE t (state ENUM('', 'sold')) SELECT 'other' AS state"))
                .contains("CREATE TABLE");
        assertThat(executeSql(followed.getNode(), "SHOW TABLES FROM " + database))
                .isEmpty();
    }

    @Test
    void interruptedDefinitionOfATriggerIsNotRepeated() throws Exception {
        createDatabase(Product.MARIADB);
        executeSql(followed.getNode(), "STOP REPLICA");
        executeOnSource("CREATE TABLE t (id INT); "
                + "CREATE TRIGGER copy BEFORE INSERT ON t FOR EACH ROW SET @id = NEW.id; DROP TRIGGER copy; "
                        .repeat(150)
                + "INSERT INTO t VALUES (1)");
        List<String> end = followed.getSource().readLogEnd();

        try (Connection connection = Operator.openConnection(followed.getNode())) {
            executeSql(connection, "START REPLICA");
            for (int round = 0; round < 12; round++) {
                String position = SourceServer.readReplicaStatus(connection).get("Exec_Source_Log_Pos");
                Operator.waitUntil("replication advances", () -> {
                    Map<String, String> status = SourceServer.readReplicaStatus(connection);
                    assertThat(status.get("Last_Error")).isEmpty();
                    return !status.get("Exec_Source_Log_Pos").equals(position) || position.equals(end.get(1));
                });
                Operator.executeScript(connection, "STOP REPLICA; START REPLICA");
            }
        }

        assertThat(followed.waitForPosition(end)).isEmpty();
        assertEqualTable();
    }

    @Test
    void largeGtidDomainIsFollowed() throws Exception {
        try (var pair = new FollowedSource(Product.MARIADB, directory.resolve("domain"), "UTC")) {
            executeSql(pair.getNode(), "STOP REPLICA");
            executeSql(
                    pair.getNode(),
                    "CHANGE REPLICATION SOURCE TO SOURCE_GTID_SET = '%s'"
                            .formatted(pair.getSource().readGtidSet()));
            for (String name : List.of("first", "second")) {
                pair.getSource()
                        .executeSql("SET gtid_domain_id = 4000000000; CREATE DATABASE " + name + "; FLUSH BINARY LOGS");
                executeSql(pair.getNode(), "START REPLICA");

                assertThat(pair.waitForPosition(pair.getSource().readLogEnd())).isEmpty();
                assertThat(executeSql(pair.getNode(), "SHOW DATABASES")).contains(name);
                executeSql(pair.getNode(), "STOP REPLICA");
            }
        }
    }

    @Test
    void twoPhaseAlterThatFailsIsNotApplied() throws Exception {
        createDatabase(Product.MARIADB);
        executeOnSource("CREATE TABLE t (a INT); INSERT INTO t VALUES (1), (1)");
        assertThatThrownBy(() -> executeOnSource("SET binlog_alter_two_phase = 1; ALTER TABLE t ADD UNIQUE (a)"))
                .hasMessageContaining("Duplicate entry");

        assertThat(applyScript("INSERT INTO t VALUES (1)")).isEmpty();
        assertEqualTable();
    }

    @Test
    void binaryLogKeepsTheTransactionsOfABacklogApart() throws Exception {
        createDatabase(Product.MARIADB);
        assertThat(applyScript("CREATE TABLE t (id INT PRIMARY KEY)")).isEmpty();
        try (Connection replica = Operator.openConnection(followed.getNode())) {
            Operator.executeScript(replica, "STOP REPLICA; SET GLOBAL log_bin = ON");
            long firstNumber = readLastTransactionNumber(replica);
            executeOnSource("INSERT INTO t VALUES (1); DELETE FROM t; ".repeat(50) + "DO 0");
            executeSql(replica, "START REPLICA");

            assertThat(applyScript("DO 0")).isEmpty();
            assertThat(readLastTransactionNumber(replica) - firstNumber).isEqualTo(100);
            executeSql(replica, "SET GLOBAL log_bin = OFF");
        }
    }

    private static long readLastTransactionNumber(Connection replica) throws Exception {
        return Long.parseLong(
                executeSql(replica, "SHOW BINARY LOG STATUS").getLast().replaceFirst(".*[-:]", ""));
    }

    private void createDatabase(Product product) throws Exception {
        followed = PAIRS.get(product);
        followed.getSource().executeSql("CREATE DATABASE " + database);
    }

    /** Loads a dump of the tables that the source has created without logging them. */
    private void copyDatabase() throws Exception {
        assertThat(applyScript("DO 0")).isEmpty();
        Path dump = directory.resolve(database + ".sql");
        Operator.runProcess(
                0,
                Operator.createClientCommand(
                        "mariadb-dump", followed.getSource().getPort(), "", "--result-file=" + dump, database));
        Operator.runProcess(
                0,
                Operator.createClientCommand("mariadb", followed.getNode(), database)
                        .redirectInput(dump.toFile()));
    }

    private void executeOnSource(String script) throws Exception {
        followed.getSource().executeSql("USE " + database + "; " + script);
    }

    /** Returns the error that stops replication, after which it skips the rest of {@code script}. */
    private String applyScript(String script) throws Exception {
        executeOnSource(script);
        List<String> end = followed.getSource().readLogEnd();
        String error = followed.waitForPosition(end);
        if (!error.isEmpty()) {
            followed.startAt(end);
        }
        return error;
    }

    private void assertEqualTable() throws Exception {
        try (Connection source = followed.getSource().openConnection();
                Connection replica = Operator.openConnection(followed.getNode())) {
            assertThat(TableContents.readTable(replica, database, "t"))
                    .isNotEmpty()
                    .isEqualTo(TableContents.readTable(source, database, "t"));
        }
    }
}
