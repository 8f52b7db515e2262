package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SKIP LOCKED in a transaction whose snapshot cannot move, because a row that it has read has changed. */
@Timeout(300)
class SkipLockedSnapshotTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    private static final String FIND_SEAT =
            "SELECT id FROM seat %s WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

    @BeforeEach
    void createSchema() {
        cluster.executeScript(second, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE event (id INT PRIMARY KEY, price INT);
                CREATE TABLE seat (id INT PRIMARY KEY, state INT, note INT, KEY (state));
                INSERT INTO event VALUES (1, 10);
                INSERT INTO seat VALUES (2, 1, 0), (3, 1, 0), (5, 0, 0), (6, 0, 0)""");
        cluster.executeScript(first, "USE d; SET transaction_isolation = 'REPEATABLE-READ'");
    }

    /** The delays cover the time in which the lower seat commits between two executions of the read. */
    @Test
    void readKeepsNoLockOnTheRowThatAnEarlierExecutionChose() {
        String countFreeSeats = "SELECT COUNT(*) FROM seat WHERE state = 0 FOR UPDATE SKIP LOCKED";
        for (int delayMicros = 0; delayMicros <= 600; delayMicros += 50) {
            cluster.executeScript(first, "BEGIN");
            CompletableFuture<Response> insert = second.submitStatement("INSERT INTO seat VALUES (4, 0, 0)");
            cluster.runUntil(() -> false, Duration.ofNanos(1000L * delayMicros));
            cluster.executeScript(first, FIND_SEAT.formatted(""));
            cluster.awaitResult(insert);

            assertThat(cluster.executeScript(second, countFreeSeats).listKeys()).containsExactly("2");

            cluster.executeScript(first, "ROLLBACK; DELETE FROM seat WHERE id = 4");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BEGIN                                      | PRIMARY | INSERT INTO seat VALUES (1, 0, 0)
            BEGIN                                      | state   | INSERT INTO seat VALUES (1, 0, 0)
            BEGIN                                      | PRIMARY | UPDATE seat SET state = 0 WHERE id = 3
            BEGIN                                      | state   | UPDATE seat SET state = 0 WHERE id = 3
            START TRANSACTION WITH CONSISTENT SNAPSHOT | state   | INSERT INTO seat VALUES (1, 0, 0)
            """)
    void newFirstRowRollsTheTransactionBackInsteadOfBeingMissed(String start, String index, String write) {
        cluster.executeScript(first, start + "; SELECT price FROM event; INSERT INTO seat VALUES (9, 9, 0)");
        cluster.executeScript(second, "UPDATE event SET price = 11; " + write);
        String query = FIND_SEAT.formatted("FORCE INDEX (" + index + ")");

        assertThat(cluster.tryStatement(first, query)).isEqualTo(Response.CONFLICT);

        assertThat(cluster.executeScript(first, "SELECT id FROM seat WHERE id = 9")
                        .listKeys())
                .isEmpty();
        assertThat(cluster.executeScript(first, "BEGIN; " + query).listKeys())
                .singleElement()
                .isIn("1", "3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PRIMARY | UPDATE seat SET note = 1 WHERE id = 3  | 5
            PRIMARY | INSERT INTO seat VALUES (1, 1, 0)      | 5
            state   | INSERT INTO seat VALUES (7, 0, 0)      | 5
            PRIMARY | UPDATE seat SET state = 1 WHERE id = 5 | 6
            state   | UPDATE seat SET state = 1 WHERE id = 5 | 6
            state   | DELETE FROM seat WHERE id = 5          | 6
            """)
    void changeOfAnotherRowThanTheResultCausesNoError(String index, String write, String expectedId) {
        cluster.executeScript(first, "BEGIN; SELECT price FROM event");
        cluster.executeScript(second, "UPDATE event SET price = 11; " + write);

        assertThat(cluster.executeScript(first, FIND_SEAT.formatted("FORCE INDEX (" + index + ")"))
                        .listKeys())
                .containsExactly(expectedId);

        assertThat(cluster.executeScript(first, "SELECT price FROM event").listKeys())
                .containsExactly("10");
        cluster.executeScript(first, "UPDATE seat SET state = 1 WHERE id = " + expectedId + "; COMMIT");
    }

    @Test
    void newRowIsReturnedIfTheEarlierResultsStillHold() {
        cluster.executeScript(first, "BEGIN; SELECT MIN(price) FROM event");
        cluster.executeScript(second, "INSERT INTO event VALUES (2, 20); INSERT INTO seat VALUES (1, 0, 0)");

        assertThat(cluster.executeScript(first, FIND_SEAT.formatted("")).listKeys())
                .containsExactly("1");
    }

    @Test
    void rowsOfACopiedTableAreNotReportedAsAbsent() {
        cluster.executeScript(first, "BEGIN; SELECT price FROM event");
        cluster.executeScript(second, "UPDATE event SET price = 11; ALTER TABLE seat MODIFY note VARCHAR(9)");

        assertThat(cluster.tryStatement(first, FIND_SEAT.formatted(""))).isEqualTo(Response.CONFLICT);
    }
}
