package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a backup of release 0.1.0, which computed {@code CEIL(LOG(3, 9))} as 3 and {@code '1.2.3'} as the year 1. */
class ReleasedDataTest {
    private static final Path BACKUP =
            Operator.HOME.resolve("testkit/src/test/resources/io/blipdb/testkit/operations/release-0.1.0/backup");
    private static final String CHANGES_QUERY =
            "SELECT table_name, phase FROM performance_schema.blipdb_schema_changes";

    @TempDir
    Path directory;

    @Test
    void lookupsByGeneratedValuesMissNoRowBeforeOrAfterTheMigration() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Operator.runBlipDb(0, "backup", "restore", Operator.formatConfigOption(node), BACKUP);
            cluster.start();
            String bracketQuery = "SELECT id FROM shop.bracket WHERE round_count = 2";
            String importQuery = "SELECT id FROM shop.import WHERE CAST(day AS DATE) = '2001-02-03'";
            assertThat(executeSql(node, bracketQuery)).containsExactly("1");
            assertThat(executeSql(node, importQuery)).containsExactly("2");

            // Both rows of the table have the same unique value today, so it keeps what 0.1.0 stored.
            Operator.waitUntil(
                    "all other tables are migrated",
                    () -> executeSql(node, CHANGES_QUERY).equals(List.of("collision", "MIGRATION_FAILED")));
            for (String condition : List.of("round_count = 2", "CEIL(LOG(base, size)) + 1 = 3")) {
                assertThat(executeSql(node, "SELECT id FROM shop.collision WHERE " + condition))
                        .containsExactlyInAnyOrder("1", "2");
            }
            assertThat(executeSql(node, bracketQuery)).containsExactly("1");
            assertThat(executeSql(node, "EXPLAIN " + bracketQuery)).contains("round_count");
            assertThat(executeSql(node, importQuery)).containsExactly("2");
            assertThat(executeSql(node, "EXPLAIN " + importQuery)).contains("functional_index");
            assertThat(executeSql(node, "SELECT id FROM shop.buyer WHERE LOWER(email) = 'ann@example.com'"))
                    .containsExactly("1");

            assertThatThrownBy(() -> executeSql(node, "DELETE FROM shop.collision WHERE id = 1"))
                    .hasFieldOrPropertyWithValue("errorCode", 1235);
            executeSql(node, "ALTER TABLE shop.collision DROP KEY round_count");
            executeSql(node, "DELETE FROM shop.collision WHERE id = 1");
            assertThat(executeSql(node, "CHECK TABLE shop.bracket, shop.import, shop.buyer, shop.collision"))
                    .filteredOn("OK"::equals)
                    .hasSize(4);
        }
    }

    @Test
    void viewWithABinaryLiteralIsRefusedUntilItIsReplaced() throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory, 1)) {
            LocalNode node = cluster.getNode("node1");
            Path backup = BACKUP.getParent().resolveSibling("release-0.1.0-view/backup");
            Operator.runBlipDb(0, "backup", "restore", Operator.formatConfigOption(node), backup);
            cluster.start();

            assertThatThrownBy(() -> executeSql(node, "SELECT * FROM shop.seat_checksum"))
                    .hasFieldOrPropertyWithValue("errorCode", 3854);
            assertThat(executeSql(node, "SHOW CREATE VIEW shop.seat_checksum").get(1))
                    .containsIgnoringCase("crc32");
            executeSql(node, "CREATE OR REPLACE VIEW shop.seat_checksum AS SELECT CRC32(CONCAT(BINARY 'a', 0xFF)) crc");
            assertThat(executeSql(node, "SELECT COUNT(*) FROM shop.seat_checksum"))
                    .containsExactly("1");
        }
    }
}
