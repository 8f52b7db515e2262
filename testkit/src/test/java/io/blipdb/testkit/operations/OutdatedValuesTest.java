package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores the tables of {@code outdated-values.sql} as each release has written them, and repairs them as the manual says. */
class OutdatedValuesTest {
    private static final Path FIXTURES =
            Operator.HOME.resolve("testkit/src/test/resources/io/blipdb/testkit/operations");
    private static final String CHANGES = "performance_schema.blipdb_schema_changes";
    private static final int DUPLICATE_KEY = 1062;
    private static final int NOT_SUPPORTED = 1235;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0.1.0, alias artist fee hold price seat sound", "0.2.0, alias fee seat", "0.3.0, ''"})
    void migrationReportsEveryOtherStoredValue(String release, String failedTables) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Path archive = FIXTURES.resolve("outdated-values-" + release + ".tar.gz");
            Operator.runProcess(0, new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()));
            Operator.runBlipDb(0, "backup", "restore", Operator.formatConfigOption(node), directory.resolve("backup"));
            cluster.start();
            List<String> storedValues = readStoredValues(node);
            assertCurrentAnswers(node);

            executeSql(node, "DELETE FROM shop.customer WHERE name IN (SELECT name FROM shop.erasure)");
            // That statement returns while other tables are still being migrated.
            cluster.kill();
            cluster.start();
            List<String> failedNames = awaitMigration(node);

            assertThat(String.join(" ", failedNames)).isEqualTo(failedTables);
            assertThat(readStoredValues(node)).isEqualTo(storedValues);
            assertCurrentAnswers(node);
            assertThat(Operator.runProcess(0, Operator.createClientCommand("mariadb-dump", node, "shop")))
                    .contains("INSERT INTO `sound`", "INSERT INTO `artist`");
            assertInsertsFail(node, failedNames);
            repairTables(node, failedNames);
            assertThat(awaitMigration(node)).isEmpty();
            assertInsertsFail(node, List.of());
            assertRepairedAnswers(node);
        }
    }

    private static List<String> readStoredValues(LocalNode node) throws SQLException {
        return executeSql(node, """
                SELECT HEX(digest), price.label, seat.label, fee.label, starts_at, (SELECT SUM(CRC32(name)) FROM shop.sound)
                FROM shop.artist, shop.price, shop.seat, shop.fee, shop.hold""");
    }

    private static void assertCurrentAnswers(LocalNode node) throws SQLException {
        assertThat(executeSql(node, "SELECT name FROM shop.customer")).containsExactly("O'Brien");
        assertThat(executeSql(node, "SELECT name FROM shop.customer JOIN shop.erasure USING (name)"))
                .isEmpty();
        assertThat(executeSql(node, "SELECT id FROM shop.hold WHERE ends_at IS NULL"))
                .containsExactly("1");
        assertThat(executeSql(
                        node,
                        "SELECT id FROM shop.hold WHERE JSON_VALUE(details, '$.duration' RETURNING TIME) = '00:10:00'"))
                .containsExactly("1");
        assertThat(executeSql(node, "SELECT reference FROM shop.serial WHERE is_match = 0"))
                .hasSize(1);
        assertThat(executeSql(
                        node, "SELECT total FROM shop.booking WHERE LOWER(email) = 'ann@example.com' AND code = 'x'"))
                .containsExactly("40");
    }

    /** Each of these rows is a duplicate by the current rules. */
    private static void assertInsertsFail(LocalNode node, List<String> failedNames) {
        for (String insert : List.of(
                "artist (id, name) VALUES (2, 'ა')",
                "price (amount) VALUES (1.5)",
                "seat (code) VALUES (49)",
                "sound VALUES ('и')",
                "booking (id, email) VALUES (2, 'ANN@example.com')")) {
            boolean hasFailed = failedNames.contains(insert.substring(0, insert.indexOf(' ')));
            assertThatThrownBy(() -> executeSql(node, "INSERT INTO shop." + insert))
                    .as(insert)
                    .hasFieldOrPropertyWithValue("errorCode", hasFailed ? NOT_SUPPORTED : DUPLICATE_KEY);
        }
    }

    private static void repairTables(LocalNode node, List<String> failedNames) throws SQLException {
        for (String name : failedNames) {
            if (name.equals("sound")) {
                executeSql(node, "ALTER TABLE shop.sound DROP PRIMARY KEY");
                executeSql(node, "DELETE FROM shop.sound WHERE CHAR_LENGTH(name) = 2");
                executeSql(node, "ALTER TABLE shop.sound ADD PRIMARY KEY (name)");
            } else if (name.equals("alias")) {
                executeSql(node, "UPDATE shop.alias SET name = 'bob'");
            }
            executeSql(node, "ALTER TABLE shop." + name + " FORCE");
        }
    }

    private static void assertRepairedAnswers(LocalNode node) throws SQLException {
        assertThat(executeSql(node, "SELECT label FROM shop.fee")).containsExactly("2");
        assertThat(executeSql(node, "SELECT id FROM shop.hold WHERE starts_at IS NULL"))
                .containsExactly("1");
        executeSql(node, "UPDATE shop.alias SET details = JSON_SET(details, '$.age', 30)");
        executeSql(node, """
                CREATE TABLE shop.ticket (code INT(4) ZEROFILL, label VARCHAR(9) AS (code) STORED,
                    FOREIGN KEY (label) REFERENCES shop.seat (label))""");
        executeSql(node, "INSERT INTO shop.ticket (code) VALUES (49)");
        assertThat(executeSql(node, "SELECT label FROM shop.ticket")).containsExactly("49");
    }

    /** Returns the names of the tables whose migration has failed. */
    private static List<String> awaitMigration(LocalNode node) throws Exception {
        Operator.waitUntil(
                "no migration is queued or running",
                () -> executeSql(node, "SELECT 1 FROM " + CHANGES + " WHERE phase <> 'MIGRATION_FAILED'")
                        .isEmpty());
        return executeSql(node, "SELECT table_name FROM " + CHANGES + " ORDER BY table_name");
    }
}
