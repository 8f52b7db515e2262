package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The overlaps that a comparison of snapshots cannot see leave the data that one server would hold. */
@Timeout(300)
class OldTransactionOverlapTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(second, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY, sold INT);
                CREATE TABLE ticket (id INT PRIMARY KEY, event_id INT,
                    FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE);
                INSERT INTO event VALUES (1, 0), (2, 0)""");
        cluster.executeScript(first, "USE d; BEGIN");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 1", "5, 1213, 5"})
    void readOfARowCommitsOnlyIfItsChangeWasReverted(int finalValue, int expectedError, String expectedMaximum) {
        cluster.executeScript(first, "SELECT sold FROM event WHERE id = 1; UPDATE event SET sold = 1 WHERE id = 2");
        cluster.executeScript(
                second,
                "UPDATE event SET sold = 7 WHERE id = 1; UPDATE event SET sold = " + finalValue + " WHERE id = 1");
        overflowWindow();

        assertThat(cluster.tryStatement(first, "COMMIT")).isEqualTo(expectedError);

        assertComparison();
        assertThat(cluster.executeScript(first, "SELECT MAX(sold) FROM event").listKeys())
                .containsExactly(expectedMaximum);
    }

    /** The insert is ordered after the count of its range, unless it has read what that transaction has written. */
    @ParameterizedTest
    @CsvSource({"2, 0", "1, 1213"})
    void insertIntoAFormerlyLockedRangeFormsNoCycle(int readId, int expectedError) {
        cluster.executeScript(first, "SELECT sold FROM event WHERE id = " + readId);
        cluster.executeScript(second, """
                BEGIN;
                SELECT COUNT(*) FROM ticket WHERE id BETWEEN 10 AND 20 FOR UPDATE;
                UPDATE event SET sold = 1 WHERE id = 1;
                COMMIT""");
        overflowWindow();
        cluster.executeScript(first, "INSERT INTO ticket VALUES (15, NULL)");

        assertThat(cluster.tryStatement(first, "COMMIT")).isEqualTo(expectedError);

        assertComparison();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM ticket", "DO 0"})
    void deletionOfAParentLeavesNoOrphan(String laterSql) {
        cluster.executeScript(first, "SELECT sold FROM event WHERE id = 1");
        cluster.executeScript(second, "INSERT INTO ticket VALUES (1, 1); " + laterSql);
        overflowWindow();

        cluster.executeScript(first, "DELETE FROM event WHERE id = 1; COMMIT");

        assertComparison();
        assertThat(cluster.executeScript(first, "SELECT id FROM ticket WHERE event_id = 1")
                        .listKeys())
                .isEmpty();
    }

    private void overflowWindow() {
        for (int firstId = 1000; firstId < 7000; firstId += 1000) {
            String ids = "WITH RECURSIVE n (id) AS (SELECT %d UNION ALL SELECT id + 1 FROM n WHERE id < %d) SELECT id"
                    .formatted(firstId, firstId + 999);
            cluster.executeScript(
                    second, "INSERT INTO event " + ids + ", 0 FROM n; INSERT INTO ticket " + ids + ", NULL FROM n");
        }
    }

    private void assertComparison() {
        assertThat(cluster.getTransactionManager(0).getStatus().counters().get("snapshot_comparisons"))
                .isPositive();
    }
}
