package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeScript;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which replication from or to a real server stops at valid input. */
class ReplicationKnownIssuesTest {
    private static final String SEATS_WITH_KEYS = """
            CREATE TABLE event (id INT PRIMARY KEY);
            CREATE TABLE seat (event_id INT, section INT, number INT, UNIQUE (section, number),
                CONSTRAINT owner FOREIGN KEY (event_id) REFERENCES event (id));
            """;

    @TempDir
    Path directory;

    @Test
    @ExpectedFailure(issue = "follower_stops_at_hash_key", message = "the follower's error.*column")
    void tableWithAShortHashKeyIsFollowed() throws Exception {
        try (var followed = new FollowedSource(Product.MARIADB, directory, "UTC")) {
            followed.getSource().executeSql("""
                    CREATE DATABASE shop;
                    CREATE TABLE shop.seat (id INT PRIMARY KEY, code INT, UNIQUE (code) USING HASH);
                    INSERT INTO shop.seat VALUES (1, 1)""");

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .as("the follower's error")
                    .isEmpty();
        }
    }

    @Test
    @ExpectedFailure(
            issue = "replication_refuses_equal_definitions",
            message = "the follower's error.*converting values")
    void conversionThatGivesEqualRowsIsFollowed() throws Exception {
        try (var followed = new FollowedSource(Product.MARIADB, directory, "UTC")) {
            followed.getSource().executeSql("""
                    CREATE DATABASE shop;
                    CREATE TABLE shop.seat (price DOUBLE);
                    INSERT INTO shop.seat VALUES (2);
                    ALTER TABLE shop.seat MODIFY price VARCHAR(30)""");

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .as("the follower's error")
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD half DECIMAL(9, 2) AS (id / 2) STORED",
                "MODIFY code VARCHAR(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"
            })
    @ExpectedFailure(
            issue = "replication_refuses_equal_definitions",
            message = "the follower's error.*1235: .*ALTER TABLE")
    void storedColumnThatGetsEqualValuesIsFollowed(String clause) throws Exception {
        try (var followed = new FollowedSource(Product.MARIADB, directory, "UTC")) {
            followed.getSource().executeSql("""
                    CREATE DATABASE shop;
                    CREATE TABLE shop.seat (id INT PRIMARY KEY, code VARCHAR(9) CHARACTER SET utf8mb4, is_box INT AS (code = 'A') STORED);
                    INSERT INTO shop.seat (id, code) VALUES (2, 'A');
                    ALTER TABLE shop.seat\s""" + clause);

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .as("the follower's error")
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE draft ENGINE = Aria SELECT id FROM seat; CREATE TABLE sale ENGINE = InnoDB SELECT id FROM draft; ALTER TABLE sale ADD FOREIGN KEY (id) REFERENCES seat (id)"
            })
    @ExpectedFailure(issue = "follower_stops_at_mariadb_definitions", message = "the follower's error.*engine ignores")
    void definitionOfMariaDbIsFollowed(String script) throws Exception {
        try (var followed = new FollowedSource(Product.MARIADB, directory, "UTC")) {
            followed.getSource().executeSql("""
                    CREATE DATABASE shop;
                    USE shop;
                    CREATE TABLE seat (id INT PRIMARY KEY, document JSON, price INT, CHECK (price > 0));
                    INSERT INTO seat VALUES (1, '{}', 1);
                    """ + script);

            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .as("the follower's error")
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET time_zone = 'Europe/Berlin'; CREATE TABLE seat (id INT PRIMARY KEY)",
            })
    @ExpectedFailure(issue = "replica_stops_at_zone_or_engine", message = "the replica's error.*time zone")
    void replicaAppliesADefinitionThatDoesNotDependOnItsZoneOrEngine(String script) throws Exception {
        assertReplicaApplies(script);
    }

    @Test
    @ExpectedFailure(
            issue = "replica_stops_at_accepted_definitions",
            message = "the replica's error.*Row size too large")
    void replicaAppliesATableBeyondTheRowSizeOfInnoDb() throws Exception {
        assertReplicaApplies(IntStream.range(0, 40)
                .mapToObj(index -> "label" + index + " CHAR(250)")
                .collect(Collectors.joining(", ", "CREATE TABLE seat (", ") ENGINE = MyISAM CHARSET = latin1")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seat ADD location POINT NOT NULL",
                "ALTER TABLE seat ADD note TEXT; ALTER TABLE seat ALTER note SET DEFAULT ('x')",
                "CREATE VIEW report AS SELECT COUNT (*) AS total FROM seat"
            })
    @ExpectedFailure(
            issue = "replica_stops_at_accepted_definitions",
            message = "the replica's error.*(Invalid use of NULL|can't have a default value|SQL syntax)")
    void replicaAppliesAnAcceptedDefinition(String sql) throws Exception {
        assertReplicaApplies("CREATE TABLE seat (id INT PRIMARY KEY); INSERT INTO seat VALUES (1); " + sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seat DROP FOREIGN KEY owner, ADD CONSTRAINT owner FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE",
                "CREATE TABLE sale (id INT PRIMARY KEY, code INT UNIQUE) PARTITION BY HASH (id) PARTITIONS 2",
                "CREATE TABLE sale (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2; ALTER TABLE sale ADD FOREIGN KEY (id) REFERENCES event (id)"
            })
    @ExpectedFailure(
            issue = "replica_stops_at_key_definitions",
            message = "the replica's error.*(Duplicate foreign key constraint name|partitioning)")
    void mySqlReplicaAppliesAKeyDefinition(String sql) throws Exception {
        assertReplicaApplies(SEATS_WITH_KEYS + sql);
    }

    @Test
    void mariaDbReplicaDropsAParentTogetherWithItsChild() throws Exception {
        assertReplicaApplies(Product.MARIADB, SEATS_WITH_KEYS + "DROP TABLE event, seat", "SHOW TABLES FROM shop");
    }

    @Test
    @ExpectedFailure(
            issue = "replica_stops_at_key_definitions",
            message = "the replica's error.*Key column 'number' doesn't exist")
    void mariaDbReplicaAppliesAKeyDefinition() throws Exception {
        assertReplicaApplies(Product.MARIADB, SEATS_WITH_KEYS + "ALTER TABLE seat DROP COLUMN number");
    }

    @Test
    @ExpectedFailure(
            issue = "replica_of_follower_gets_other_checks",
            message = "(?i)the replica's error.*Duplicate check constraint name")
    void mySqlReplicaOfAFollowerAppliesChecks() throws Exception {
        assertReplicaOfAFollowerApplies(
                Product.MYSQL,
                "CREATE TABLE seat (price INT, CHECK (price > 0)); CREATE TABLE sale (price INT, CHECK (price > 0))");
    }

    /** The counterpart of the open bug. The last statement copies the table, and so evaluates the replica's checks. */
    @Test
    void mariaDbReplicaOfAFollowerAppliesChecks() throws Exception {
        assertReplicaOfAFollowerApplies(Product.MARIADB, """
                CREATE TABLE seat (price INT CHECK (price > 0));
                ALTER TABLE seat RENAME COLUMN price TO cost;
                ALTER TABLE seat ADD CHECK (cost < 9);
                ALTER TABLE seat MODIFY cost INT;
                INSERT INTO seat VALUES (0);
                ALTER TABLE seat ADD CHECK (cost < 8)""");
    }

    private void assertReplicaOfAFollowerApplies(Product product, String script) throws Exception {
        try (var followed = new FollowedSource(Product.MARIADB, directory, "UTC");
                var replica = new SourceServer(
                        product, directory.resolve("replica"), "--loose-replica-parallel-workers=0", "--server-id=77");
                Connection connection = Operator.openConnection(followed.getNode())) {
            executeScript(connection, """
                    CREATE USER follower IDENTIFIED WITH %s BY '%s';
                    GRANT REPLICATION SLAVE ON *.* TO follower;
                    SET GLOBAL binlog_dialect = '%s', log_bin = ON""".formatted(
                            product == Product.MYSQL ? "caching_sha2_password" : "mysql_native_password",
                            SourceServer.PASSWORD,
                            product));
            replica.changeSource(
                    followed.getNode(),
                    "SOURCE_SSL = 1, SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s"
                            .formatted(executeSql(connection, "SHOW BINARY LOG STATUS")
                                    .toArray()));
            followed.getSource().executeSql("CREATE DATABASE shop; USE shop; " + script);
            assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                    .isEmpty();

            assertReplicaReaches(replica, executeSql(connection, "SHOW BINARY LOG STATUS"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void castInAViewKeepsItsCollationOnTheReplica(Product product) throws Exception {
        assertReplicaApplies(product, """
                SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci;
                CREATE SQL SECURITY INVOKER VIEW german AS SELECT CAST('ß ' AS CHAR) = 'ss' AS is_equal""", "SELECT * FROM shop.german");
    }

    @Test
    void computedTextOfAViewIsFilteredOnAMariaDbReplica() {
        assertThatCode(() ->
                        assertReplicaApplies(Product.MARIADB, """
                        SET NAMES utf8mb4;
                        CREATE TABLE seat (id INT PRIMARY KEY, buyer_id INT);
                        INSERT INTO seat VALUES (1, 7), (2, NULL);
                        CREATE SQL SECURITY INVOKER VIEW sale AS SELECT id, IF(buyer_id IS NULL, 'free', 'sold') AS state FROM seat""", "SELECT id FROM shop.sale WHERE state = 'sold'"))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @EnumSource
    void castInAViewYieldsToABinaryOperandOnTheReplica(Product product) throws Exception {
        assertReplicaApplies(product, """
                SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci;
                CREATE SQL SECURITY INVOKER VIEW label AS SELECT CAST('a' AS CHAR) AS name""", "SELECT name = BINARY 'A' FROM shop.label");
    }

    @Test
    void sortedLiteralOfAViewYieldsToABinaryOperandOnAMariaDbReplica() throws Exception {
        assertReplicaApplies(Product.MARIADB, """
                SET NAMES utf8mb4;
                CREATE TABLE seat (id INT PRIMARY KEY);
                INSERT INTO seat VALUES (1);
                CREATE SQL SECURITY INVOKER VIEW sale AS SELECT IF(id = 1, 'in_use', 'inactive') AS state FROM seat""", "SELECT state = BINARY 'IN_USE' FROM shop.sale");
    }

    @Test
    void textResultOfAFunctionIsFilteredOnAMariaDbReplica() throws Exception {
        assertReplicaApplies(
                Product.MARIADB,
                """
                SET NAMES utf8mb4;
                CREATE FUNCTION get_label() RETURNS VARCHAR(9) DETERMINISTIC SQL SECURITY INVOKER RETURN 'vip';
                CREATE SQL SECURITY INVOKER VIEW report AS SELECT get_label() AS name UNION ALL SELECT 'total'""",
                "SELECT shop.get_label() = 'VIP'",
                "SELECT name FROM shop.report WHERE name = 'vip'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT shop.get_label() = 'vip '",
                "CALL shop.compare_literals()",
                "SELECT MIN(state) FROM shop.sale"
            })
    @ExpectedFailure(issue = "function_result_has_general_collation_on_mariadb", message = "the replica's rows")
    void functionAndItsCallerKeepTheDefaultCollationOnAMariaDbReplica(String query) throws Exception {
        assertReplicaApplies(Product.MARIADB, """
                SET NAMES utf8mb4;
                CREATE FUNCTION get_label() RETURNS VARCHAR(9) DETERMINISTIC SQL SECURITY INVOKER RETURN 'vip';
                CREATE SQL SECURITY INVOKER VIEW sale AS SELECT 'in_use' AS state UNION ALL SELECT 'inactive';
                CREATE PROCEDURE compare_literals() SQL SECURITY INVOKER SELECT get_label(), 'a ' = 'a'""", query);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CALL shop.count_sales()", "SELECT id FROM shop.symbol JOIN shop.seat USING (id, name)"})
    @ExpectedFailure(issue = "logged_definition_mixes_collations_on_mariadb", message = "Illegal mix of collations")
    void loggedDefinitionCombinesWithOtherTextOnAMariaDbReplica(String query) {
        assertThatCode(() -> assertReplicaApplies(Product.MARIADB, """
                SET NAMES utf8mb4;
                CREATE TABLE seat (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci);
                CREATE SQL SECURITY INVOKER VIEW symbol AS SELECT id, IF(id = 1, 'a', 'a ') AS name FROM seat;
                CREATE TABLE sale (state VARCHAR(9));
                CREATE PROCEDURE count_sales() SQL SECURITY INVOKER SELECT COUNT(*) FROM sale WHERE state = 'sold';
                DROP TABLE sale;
                CREATE SQL SECURITY INVOKER VIEW sale AS SELECT IF(id = 1, 'free', 'sold') AS state FROM seat""", query)).doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure(issue = "virtual_uuid_is_null_on_mariadb", message = "the replica's rows")
    void virtualUuidOfExistingRowsKeepsItsValueOnAMariaDbReplica() throws Exception {
        assertReplicaApplies(Product.MARIADB, """
                CREATE TABLE ticket (id INT PRIMARY KEY, code CHAR(36));
                INSERT INTO ticket VALUES (1, 'd9fb0b89-3050-e8be-5a19-1b3dfafe89df');
                ALTER TABLE ticket ADD token UUID AS (code)""", "SELECT token IS NULL FROM shop.ticket");
    }

    @Test
    @ExpectedFailure(issue = "compared_format_overrides_collation_on_mariadb", message = "the replica's rows")
    void formatThatAViewChoosesByComparisonYieldsToAColumnOnAMariaDbReplica() throws Exception {
        assertReplicaApplies(Product.MARIADB, """
                SET NAMES utf8mb4;
                CREATE TABLE seat (n INT PRIMARY KEY, sold DATE, name VARCHAR(9) COLLATE utf8mb4_bin);
                INSERT INTO seat VALUES (1, '2027-01-01', 'AB');
                CREATE SQL SECURITY INVOKER VIEW label AS
                  SELECT DATE_FORMAT(sold, GREATEST(ELT(n, 'a_', 'aa'), 'ab')) AS name FROM seat""", "SELECT COUNT(*) FROM shop.label JOIN shop.seat USING (name)");
    }

    @Test
    void castAboveHalfOfMaxAllowedPacketKeepsItsValueOnAMariaDbReplica() throws Exception {
        assertReplicaApplies(Product.MARIADB, """
                SET NAMES utf8mb3 COLLATE utf8mb3_unicode_ci;
                CREATE SQL SECURITY INVOKER VIEW document AS SELECT CAST(REPEAT('a', 600000) AS CHAR) AS body""", "SELECT body IS NULL FROM shop.document");
    }

    private void assertReplicaApplies(String script) throws Exception {
        assertReplicaApplies(Product.MYSQL, script);
    }

    /** Asserts that a replica of {@code product} applies {@code script}, and then answers {@code queries} as its source does. */
    private void assertReplicaApplies(Product product, String script, String... queries) throws Exception {
        boolean isMySql = product == Product.MYSQL;
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 1);
                var replica = new SourceServer(
                        product,
                        directory.resolve("replica"),
                        "--loose-replica-parallel-workers=0",
                        "--max-allowed-packet=1M")) {
            cluster.start();
            LocalNode node = cluster.getNode("node1");
            List<String> end;
            try (Connection connection = Operator.openConnection(node)) {
                executeScript(connection, """
                        CREATE USER follower IDENTIFIED WITH %s BY '%s';
                        GRANT REPLICATION SLAVE ON *.* TO follower;
                        SET GLOBAL binlog_dialect = '%s', log_bin = ON""".formatted(
                        isMySql ? "caching_sha2_password" : "mysql_native_password", SourceServer.PASSWORD, product));
                replica.changeSource(
                        node,
                        (isMySql ? "SOURCE_SSL = 1, " : "")
                                + "SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s"
                                        .formatted(executeSql(connection, "SHOW BINARY LOG STATUS")
                                                .toArray()));
                executeScript(connection, "CREATE DATABASE shop; USE shop; " + script);
                end = executeSql(connection, "SHOW BINARY LOG STATUS");
            }
            assertReplicaReaches(replica, end);
            try (Connection connection = replica.openConnection()) {
                for (String query : queries) {
                    assertThat(executeSql(connection, query))
                            .as("the replica's rows")
                            .isEqualTo(executeSql(node, query));
                }
            }
        }
    }

    private static void assertReplicaReaches(SourceServer replica, List<String> end) throws Exception {
        replica.executeSql("START REPLICA");
        Operator.waitUntil("the replica stops or reaches " + end, () -> {
            Map<String, String> status = replica.readReplicaStatus();
            return !status.get("Last_SQL_Error").isEmpty() || SourceServer.hasReached(status, end);
        });

        assertThat(replica.readReplicaStatus().get("Last_SQL_Error"))
                .as("the replica's error")
                .isEmpty();
    }
}
