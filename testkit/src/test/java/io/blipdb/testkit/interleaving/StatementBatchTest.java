package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements of one request share a lock request, and otherwise behave as if each had come alone. */
@Timeout(300)
class StatementBatchTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection buyer = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    StatementBatchTest() {
        cluster.executeScript(other, """
                CREATE DATABASE d; USE d; CREATE TABLE seat (id INT PRIMARY KEY, buyer INT, KEY (buyer));
                CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, seat_id INT UNIQUE,
                  FOREIGN KEY (seat_id) REFERENCES seat (id));
                CREATE TABLE log (line INT); CREATE SEQUENCE numbers;
                INSERT INTO seat VALUES (1, 0), (2, 0), (3, 0), (4, 0)""");
        cluster.executeStatement(buyer, "USE d");
        buyer.getSession().setMultiStatementsAllowed(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"})
    void writesOfOneRequestTakeOneLockRequest(String isolationLevel) {
        cluster.executeScript(buyer, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN");

        long requestCount = countLockRequests("""
                SELECT * FROM seat WHERE id = 1 FOR UPDATE; UPDATE seat SET buyer = 7 WHERE id = 1;
                UPDATE seat SET buyer = 7 WHERE id = 2; INSERT INTO log VALUES (1); DELETE FROM seat WHERE id = 3;
                INSERT INTO seat VALUES (5, 7)""");

        assertThat(requestCount).isEqualTo(1);
        for (int id : List.of(1, 2, 3, 5)) {
            assertThat(isLocked(id)).as("seat %s is locked", id).isTrue();
        }
        cluster.executeStatement(buyer, "COMMIT");
        assertThat(query("SELECT CONCAT(id, ':', buyer) FROM seat ORDER BY id"))
                .containsExactly("1:7", "2:7", "4:0", "5:7");
        assertThat(query("SELECT COUNT(*) FROM log")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void longRequestTakesOneLockRequestForManyStatements(int paddingLength) {
        cluster.executeStatement(buyer, "BEGIN");

        long requestCount = countLockRequests(IntStream.range(10, 138)
                .mapToObj(id -> "INSERT INTO seat VALUES (" + id + ", 7)" + " ".repeat(paddingLength))
                .collect(joining(";")));

        assertThat(requestCount).isEqualTo(2);
    }

    @Test
    void waitingStatementHoldsNoLockOfALaterOne() {
        cluster.executeScript(other, "BEGIN; UPDATE seat SET buyer = 8 WHERE id = 3");

        assertBatchWaitsAtSeat3(cluster.startStatement(buyer, createUpdates(2, 4, 3, 1)));
    }

    @Test
    void statementThatTheLogDeniesHoldsNoLockOfALaterOne() {
        Runnable resume = cluster.stallApply(0);
        cluster.executeScript(other, "BEGIN; UPDATE seat SET buyer = 8 WHERE id = 3");
        CompletableFuture<Response> batch = cluster.startStatement(buyer, createUpdates(2, 4, 3, 1));
        resume.run();
        cluster.startStatement(cluster.openConnection(0), "SELECT * FROM d.seat");

        assertBatchWaitsAtSeat3(batch);
    }

    /** The dry run skips an insert with generated keys, and so does not predict its wait. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO ticket VALUES (1, 3) | UPDATE seat SET buyer = 8 WHERE id = 2 | 0
            INSERT INTO ticket VALUES (1, 3) | INSERT INTO ticket VALUES (2, 3) | 1062
            INSERT INTO remark (seat_id) VALUES (3) | UPDATE seat SET buyer = 8 WHERE id = 2 | 0
            """)
    void statementThatWaitsForAParentHoldsNoPredictedLock(String childInsert, String holderSql, int expectedError) {
        cluster.executeScript(other, """
                CREATE TABLE remark (seat_id INT, FOREIGN KEY (seat_id) REFERENCES seat (id));
                BEGIN; SELECT * FROM seat WHERE id = 3 FOR UPDATE""");
        cluster.executeScript(buyer, "BEGIN; SELECT id FROM seat WHERE id = 2");
        CompletableFuture<Response> batch = cluster.startStatement(
                buyer,
                "UPDATE seat SET buyer = 7 WHERE id = 1; " + childInsert + "; UPDATE seat SET buyer = 7 WHERE id = 2");

        cluster.executeStatement(other, holderSql);

        assertThat(batch).isNotDone();
        assertThat(isLocked(1)).isTrue();
        cluster.executeStatement(other, "COMMIT");
        assertThat(cluster.awaitResult(batch).errorNumber()).isEqualTo(expectedError);
        assertThat(isLocked(2)).isEqualTo(expectedError == 0);
    }

    @Test
    void deletionThatWaitsForAChildHoldsNoLockOfALaterStatement() {
        cluster.executeScript(other, """
                CREATE TABLE remark (id INT PRIMARY KEY, seat_id INT, line INT,
                  FOREIGN KEY (seat_id) REFERENCES seat (id) ON DELETE CASCADE);
                INSERT INTO remark VALUES (1, 3, 0); BEGIN; UPDATE remark SET line = 1 WHERE id = 1""");
        CompletableFuture<Response> batch = cluster.startStatement(
                buyer, "BEGIN; DELETE FROM seat WHERE id = 3; UPDATE seat SET buyer = 7 WHERE id = 2; COMMIT");

        cluster.executeScript(other, "UPDATE seat SET buyer = 8 WHERE id = 2; COMMIT");

        assertThat(cluster.awaitResult(batch).errorNumber()).isZero();
        assertThat(query("SELECT buyer FROM seat ORDER BY id")).containsExactly("0", "7", "0");
    }

    @Test
    void duplicateOfALaterStatementIsLockedAsShared() {
        cluster.executeStatement(
                buyer, "BEGIN; INSERT IGNORE INTO seat VALUES (1, 7); INSERT IGNORE INTO seat VALUES (2, 7)");

        assertThat(cluster.tryStatement(other, "SELECT * FROM seat WHERE id = 2 FOR SHARE NOWAIT"))
                .isZero();
        assertThat(isLocked(2)).isTrue();
    }

    @Test
    void fullDiskDoesNotFailAStatementThatHoldsItsLocks() {
        cluster.executeScript(buyer, "BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE");
        cluster.getLockManager(0).setRefusal("The disk is full");

        int errorNumber = cluster.tryStatement(buyer, """
                SELECT @id := id FROM seat WHERE id = 1 FOR UPDATE; DELETE FROM seat WHERE id = 2;
                DELETE FROM seat WHERE id = 3""");

        assertThat(errorNumber).isEqualTo(1114);
        assertThat(cluster.executeStatement(buyer, "SELECT @id").listKeys()).containsExactly("1");
    }

    @Test
    void failedStatementReleasesTheLocksOfThoseBehindIt() {
        cluster.executeStatement(buyer, "BEGIN");

        // The dry run checks no foreign key.
        int errorNumber = cluster.tryStatement(buyer, """
                UPDATE seat SET buyer = 7 WHERE id = 1; INSERT INTO ticket VALUES (1, 99);
                UPDATE seat SET buyer = 7 WHERE id = 2""");

        assertThat(errorNumber).isEqualTo(1452);
        cluster.executeStatement(other, "UPDATE seat SET buyer = 8 WHERE id = 2");
        assertThat(isLocked(1)).isTrue();
    }

    @Test
    void failedInsertOfABatchKeepsNoLockOnItsIndexEntry() {
        cluster.executeScript(
                other,
                "CREATE TABLE hold (id INT PRIMARY KEY, seat_id INT, FOREIGN KEY (seat_id) REFERENCES seat (id))");
        cluster.executeStatement(buyer, "BEGIN");
        int errorNumber = cluster.tryStatement(
                buyer,
                "UPDATE seat SET buyer = 7 WHERE id = 1; INSERT INTO hold VALUES (1, 99); UPDATE seat SET buyer = 7 WHERE id = 2");
        checkState(errorNumber == 1452);

        cluster.executeStatement(other, "BEGIN");
        assertThat(cluster.tryStatement(other, "SELECT * FROM hold WHERE seat_id = 99 FOR UPDATE NOWAIT"))
                .as("the error of NOWAIT")
                .isZero();
    }

    @Test
    void failedStatementReleasesOnlyTheRangesOfThoseBehindIt() {
        cluster.executeStatement(buyer, "BEGIN");

        int errorNumber = cluster.tryStatement(buyer, """
            SELECT * FROM seat WHERE id < 2 FOR UPDATE; INSERT INTO ticket VALUES (1, 99);
            DELETE FROM seat WHERE id > 2""");

        assertThat(errorNumber).isEqualTo(1452);
        cluster.executeStatement(other, "SET innodb_lock_wait_timeout = 1");
        assertThat(cluster.tryStatement(other, "INSERT INTO seat VALUES (9, 0)"))
                .isZero();
        assertThat(cluster.tryStatement(other, "INSERT INTO seat VALUES (0, 0)"))
                .isEqualTo(1205);
    }

    @Test
    void ignoredDuplicatesOfASecondaryKeyShareTheRequest() {
        cluster.executeScript(buyer, """
            CREATE TABLE code (id INT PRIMARY KEY, number INT UNIQUE); INSERT INTO code VALUES (1, 1), (2, 2), (3, 3);
            BEGIN; DELETE FROM seat WHERE id = 4""");

        assertThat(countLockRequests("""
            INSERT IGNORE INTO code VALUES (11, 1); INSERT IGNORE INTO code VALUES (12, 2);
            INSERT IGNORE INTO code VALUES (13, 3)""")).isEqualTo(1);
    }

    @Test
    void statementThatCannotBePlannedDoesNotFailTheOneBeforeIt() {
        String nestedValue = "id" + "+id".repeat(10_000);

        int errorNumber = cluster.tryStatement(
                buyer, "BEGIN; UPDATE seat SET buyer = 7 WHERE id = 1; UPDATE seat SET buyer = " + nestedValue);

        assertThat(errorNumber).isEqualTo(1064);
        cluster.executeStatement(buyer, "COMMIT");
        assertThat(query("SELECT buyer FROM seat WHERE id = 1")).containsExactly("7");
    }

    @Test
    void statementSeesACommitThatPrecededItsLock() {
        cluster.executeScript(buyer, "BEGIN; SELECT * FROM log");
        cluster.executeStatement(other, "UPDATE seat SET buyer = 5 WHERE id = 2");

        cluster.executeStatement(buyer, """
                UPDATE seat SET buyer = buyer * 2 WHERE id = 1; UPDATE seat SET buyer = buyer * 2 WHERE id = 2; COMMIT""");

        assertThat(query("SELECT buyer FROM seat WHERE id = 2")).containsExactly("10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seat SET buyer = (@count := @count + 1) WHERE id = 2",
                "SELECT * FROM seat WHERE id = 2 FOR UPDATE SKIP LOCKED; UPDATE seat SET buyer = 1 WHERE id = 2",
                "UPDATE seat SET buyer = NEXTVAL(numbers) WHERE id = 2",
                "UPDATE seat SET buyer = LAST_INSERT_ID(LAST_INSERT_ID() + 1) WHERE id = 2",
                "DO GET_LOCK('a', 0); UPDATE seat SET buyer = RELEASE_ALL_LOCKS() WHERE id = 2",
                "UPDATE seat SET buyer = GET_LOCK('a', 0) WHERE id = 3; UPDATE seat SET buyer = RELEASE_ALL_LOCKS() WHERE id = 2",
                "INSERT INTO ticket (seat_id) VALUES (4); UPDATE seat SET buyer = LAST_INSERT_ID() WHERE id = 2"
            })
    void dryRunHasNoEffect(String statements) {
        cluster.executeStatement(
                buyer, "SET @count = 0; BEGIN; UPDATE seat SET buyer = 7 WHERE id = 1; " + statements + "; COMMIT");

        assertThat(query("SELECT buyer FROM seat WHERE id = 2")).containsExactly("1");
    }

    @Test
    void dryRunTakesNoLockWithoutThePrivilege() {
        cluster.executeScript(other, "CREATE USER clerk; GRANT INSERT ON d.seat TO clerk");
        SimulatedConnection clerk = cluster.openConnection(0, "clerk");
        clerk.getSession().setMultiStatementsAllowed(true);

        int errorNumber = cluster.tryStatement(clerk, """
                BEGIN; INSERT INTO d.seat VALUES (8, 0); INSERT INTO d.seat VALUES (9, 0); DELETE FROM d.seat WHERE id < 5""");

        assertThat(errorNumber).isEqualTo(1142);
        assertThat(isLocked(1)).isFalse();
    }

    private void assertBatchWaitsAtSeat3(CompletableFuture<Response> batch) {
        cluster.executeStatement(other, "UPDATE seat SET buyer = 8 WHERE id = 1");
        assertThat(batch).isNotDone();
        cluster.executeStatement(other, "COMMIT");
        assertThat(cluster.awaitResult(batch).errorNumber()).isZero();
        assertThat(query("SELECT buyer FROM seat ORDER BY id")).containsExactly("87", "7", "87", "7");
    }

    private static String createUpdates(int... seatIds) {
        return IntStream.of(seatIds)
                .mapToObj(id -> "UPDATE seat SET buyer = buyer * 10 + 7 WHERE id = " + id)
                .collect(joining("; ", "BEGIN; ", "; COMMIT"));
    }

    private long countLockRequests(String request) {
        long initialCount = getLockRequestCount();
        cluster.executeStatement(buyer, request);
        return getLockRequestCount() - initialCount;
    }

    private long getLockRequestCount() {
        return cluster.getTransactionManager(0).getStatus().counters().get("cluster_lock_requests");
    }

    private boolean isLocked(int seatId) {
        return cluster.tryStatement(other, "SELECT * FROM seat WHERE id = " + seatId + " FOR UPDATE NOWAIT")
                == Response.LOCK_NOT_AVAILABLE;
    }

    private List<String> query(String sql) {
        return cluster.executeStatement(other, sql).listKeys();
    }
}
