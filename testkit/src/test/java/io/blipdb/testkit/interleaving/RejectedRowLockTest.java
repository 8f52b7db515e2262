package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The locks on the rows that a scan of a secondary index rejects. The expected errors are those of MySQL 8.4. */
@Timeout(300)
class RejectedRowLockTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final String SCAN = "SELECT id FROM booking FORCE INDEX (event_id) WHERE event_id = 2 AND seat = ";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE booking (id INT PRIMARY KEY, event_id INT, seat INT, KEY (event_id));
                INSERT INTO booking VALUES (1, 2, 1), (2, 5, 0), (3, 2, 3), (4, 2, 4)""");
        cluster.executeScript(second, "USE shop; SET innodb_lock_wait_timeout = 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SERIALIZABLE | SELECT id FROM booking WHERE event_id = 2 AND seat = 7 FOR UPDATE | 1205
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 AND seat = 7 FOR SHARE | 1205
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 AND seat = 1 FOR UPDATE NOWAIT | 1205
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 ORDER BY seat LIMIT 1 FOR UPDATE | 1205
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 AND id % 2 = 0 FOR UPDATE | 1205
            REPEATABLE READ | UPDATE booking SET seat = 0 WHERE event_id = 2 AND seat = 1 | 1205
            REPEATABLE READ | DELETE FROM booking WHERE event_id = 2 AND seat = 7 | 1205
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 AND id % 2 = 0 FOR SHARE | 0
            REPEATABLE READ | SELECT id FROM booking WHERE event_id = 2 AND seat = 1 LIMIT 1 FOR UPDATE | 0
            READ COMMITTED | SELECT id FROM booking WHERE event_id = 2 AND seat = 7 FOR UPDATE | 0
            """)
    void updateWaitsForARejectedRow(String isolationLevel, String scan, int expectedError) {
        cluster.executeScript(first, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN; " + scan);

        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 3", expectedError);
        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 2", 0);
        assertError(first, "COMMIT", 0);
    }

    /** Together the requests have more rejected rows than half of the lock table. */
    @Test
    void manyScansOfOneRangeTakeTurnsAndThenUpdateARejectedRow() {
        cluster.executeScript(first, """
                SET cte_max_recursion_depth = 5000; INSERT INTO booking
                WITH RECURSIVE ids (id) AS (SELECT 10 UNION ALL SELECT id + 1 FROM ids WHERE id < 3000) SELECT id, 2, 0 FROM ids""");
        List<SimulatedConnection> buyers = IntStream.range(0, 30)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();
        buyers.forEach(buyer -> cluster.executeScript(buyer, "USE shop; BEGIN"));

        List<CompletableFuture<Integer>> errors = IntStream.range(0, buyers.size())
                .mapToObj(index -> sellSeat(buyers.get(index), 10 + index)
                        .thenCompose(error -> error != 0
                                ? CompletableFuture.completedFuture(error)
                                : buyers.get(index)
                                        .submitStatement("BEGIN")
                                        .thenCompose(_ -> sellSeat(buyers.get(index), 100 + index))))
                .toList();

        assertThat(errors.stream().map(cluster::awaitResult)).containsOnly(0);
    }

    /** The second buyer queues while another scan has half filled the lock table, and the third afterwards. */
    @Test
    void scansAboveOneRequestTakeTurnsWhateverRoomEachHasFound() {
        cluster.executeScript(first, """
                SET cte_max_recursion_depth = 60000; INSERT INTO booking
                WITH RECURSIVE ids (id) AS (SELECT 10 UNION ALL SELECT id + 1 FROM ids WHERE id < 52010)
                SELECT id, IF(id < 12010, 7, 8), (12900 - id) % 12000 FROM ids""");
        String scan =
                "SELECT id FROM shop.booking FORCE INDEX (event_id) WHERE event_id = %d AND seat >= 0 ORDER BY seat LIMIT 1 FOR UPDATE";
        List<SimulatedConnection> buyers = List.of(cluster.openConnection(1), cluster.openConnection(2));
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "BEGIN"));
        String soldId = cluster.executeScript(first, "BEGIN; " + scan.formatted(7))
                .listKeys()
                .getFirst();
        cluster.executeScript(second, "BEGIN; " + scan.formatted(8));
        CompletableFuture<Response> earlier = cluster.startStatement(buyers.getFirst(), scan.formatted(7));
        cluster.executeStatement(second, "ROLLBACK");
        CompletableFuture<Response> later = cluster.startStatement(buyers.getLast(), scan.formatted(7));
        var _ = earlier.thenCompose(_ -> buyers.getFirst().submitStatement("ROLLBACK"));
        var _ = later.thenCompose(_ -> buyers.getLast().submitStatement("ROLLBACK"));

        cluster.executeScript(first, "UPDATE booking SET seat = -1 WHERE id = " + soldId + "; COMMIT");

        assertThat(List.of(cluster.awaitResult(earlier), cluster.awaitResult(later)))
                .allMatch(response -> response.errorNumber() == 0);
    }

    private static CompletableFuture<Integer> sellSeat(SimulatedConnection buyer, int id) {
        CompletableFuture<Integer> error = CompletableFuture.completedFuture(0);
        for (String sql : List.of(SCAN + "7 FOR UPDATE", "UPDATE booking SET seat = 8 WHERE id = " + id, "COMMIT")) {
            error = error.thenCompose(previous -> previous != 0
                    ? CompletableFuture.completedFuture(previous)
                    : buyer.submitStatement(sql).thenApply(Response::errorNumber));
        }
        return error;
    }

    @Test
    void scanThatHasWaitedForItsRangeLocksItsRejectedRows() {
        SimulatedConnection third = cluster.openConnection(2);
        cluster.executeScript(third, "USE shop; BEGIN");
        cluster.executeScript(first, "BEGIN; " + SCAN + "7 FOR UPDATE");
        CompletableFuture<Response> scan = cluster.startStatement(third, SCAN + "7 FOR UPDATE");
        cluster.executeStatement(first, "ROLLBACK");

        assertThat(cluster.awaitResult(scan).errorNumber()).isZero();
        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 3", LOCK_WAIT_TIMEOUT);
    }

    @Test
    void skipLockedLeavesARejectedRowFree() {
        cluster.executeScript(first, "BEGIN; " + SCAN + "4 FOR UPDATE SKIP LOCKED");

        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 3", 0);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void scanWaitsForTheWriterOfARejectedRow(int autocommit) {
        cluster.executeScript(first, "BEGIN; UPDATE booking SET seat = 7 WHERE id = 3");
        cluster.executeStatement(second, "SET autocommit = " + autocommit);
        assertError(second, SCAN + "7 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
        cluster.executeStatement(second, "ROLLBACK");

        CompletableFuture<Response> scan = cluster.startStatement(second, SCAN + "7 FOR UPDATE");
        assertThat(scan).isNotDone();
        cluster.executeStatement(first, "COMMIT");

        assertThat(cluster.awaitResult(scan).listKeys()).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"id > 0, 3572", "id > 3, 0"})
    void nowaitScanOfThePrimaryKeyFailsForARejectedRowInALockedRange(String condition, int expectedError) {
        cluster.executeScript(first, "BEGIN; SELECT seat FROM booking WHERE id < 3 FOR UPDATE");
        cluster.executeStatement(second, "BEGIN");

        assertError(
                second, "SELECT id FROM booking WHERE " + condition + " AND seat = 4 FOR UPDATE NOWAIT", expectedError);
    }

    @Test
    void scansThatRejectTheRowsOfEachOtherDoNotDeadlock() {
        SimulatedConnection third = cluster.openConnection(2);
        cluster.executeScript(third, "USE shop; BEGIN; " + SCAN + "3 FOR UPDATE");
        cluster.executeStatement(first, "BEGIN");
        cluster.executeStatement(second, "BEGIN");
        CompletableFuture<Response> firstScan = cluster.startStatement(first, SCAN + "4 FOR UPDATE");
        CompletableFuture<Response> secondScan = cluster.startStatement(second, SCAN + "1 FOR UPDATE");

        cluster.executeStatement(third, "COMMIT");
        assertThat(cluster.awaitResult(firstScan).listKeys()).containsExactly("4");
        cluster.executeStatement(first, "COMMIT");

        assertThat(cluster.awaitResult(secondScan).listKeys()).containsExactly("1");
    }

    /** The first scan has passed the row, which the second one holds while it waits for the range. */
    @Test
    void holderOfTheRangeDoesNotWaitForARejectedRow() {
        cluster.executeScript(first, """
                CREATE TABLE seat (id INT PRIMARY KEY, event_id INT, section INT, number INT, price INT,
                  KEY position (event_id, section, number));
                INSERT INTO seat VALUES (1, 2, 0, 1, 0), (2, 2, 0, 2, 0), (3, 2, 0, 1, 0)""");
        String scan = "SELECT id FROM seat FORCE INDEX (position) WHERE event_id = 2 AND %s price = 7 FOR UPDATE";
        cluster.executeScript(first, "BEGIN; " + scan.formatted("number = 2 AND"));
        cluster.executeStatement(second, "BEGIN");
        CompletableFuture<Response> secondScan = cluster.startStatement(second, scan.formatted(""));

        assertError(first, scan.formatted(""), 0);
        cluster.executeStatement(first, "COMMIT");

        assertThat(cluster.awaitResult(secondScan).errorNumber()).isZero();
    }

    /** The even ids belong to the scanned event. */
    @Test
    void scanBeyondOneRequestLocksOnlyItsOwnRows() {
        cluster.executeStatement(
                first,
                IntStream.range(10, 20_020)
                        .mapToObj(id -> "(%d, %d, 0)".formatted(id, id % 2 == 0 ? 2 : 5))
                        .collect(joining(",", "INSERT INTO booking VALUES ", "")));
        cluster.executeScript(first, "BEGIN; " + SCAN + "7 FOR UPDATE");

        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 10", LOCK_WAIT_TIMEOUT);
        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 20018", LOCK_WAIT_TIMEOUT);
        assertError(second, "UPDATE booking SET seat = 7 WHERE id = 11", 0);
        assertError(first, "COMMIT", 0);
    }

    private void assertError(SimulatedConnection connection, String sql, int expectedError) {
        assertThat(cluster.tryStatement(connection, sql)).as(sql).isEqualTo(expectedError);
    }
}
