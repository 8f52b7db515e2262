package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A CALL within a client's transaction locks what its statements would, in their order. */
@Timeout(300)
class OpenTransactionCallTest {
    private static final String LOCK_EVENT = "SELECT * FROM event WHERE id = 1 FOR UPDATE NOWAIT";
    private static final String LOCK_SEAT = "SELECT * FROM seat WHERE id = 1 FOR UPDATE NOWAIT";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection other = cluster.openConnection(0);
    private final SimulatedConnection caller = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(other, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, name INT, sold INT NOT NULL);
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT);
                INSERT INTO event VALUES (1, 0, 0), (2, 0, 0);
                INSERT INTO seat VALUES (1, NULL)""");
        cluster.executeStatement(other, """
                CREATE PROCEDURE sell() BEGIN
                  UPDATE seat SET buyer = 1 WHERE id = 1;
                  UPDATE event SET name = 1 WHERE id = 1;
                END""");
        cluster.executeScript(caller, "USE shop");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "SET autocommit = 0", "BEGIN; UPDATE event SET name = 1 WHERE id = 2"})
    void transactionThatLocksInTheSameOrderGetsNoDeadlock(String start) {
        cluster.executeScript(other, "BEGIN; " + LOCK_SEAT);
        cluster.executeScript(caller, start);
        CompletableFuture<Response> call = cluster.startStatement(caller, "CALL sell()");

        assertThat(cluster.tryStatement(other, "UPDATE event SET name = 2 WHERE id = 1"))
                .isZero();

        cluster.executeStatement(other, "COMMIT");
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "NOWAIT, BEGIN, read_event",
        "SKIP LOCKED, BEGIN, read_event",
        "NOWAIT, SET autocommit = 0, read_by_function",
        "NOWAIT, DO 0, read_in_transaction",
        "SKIP LOCKED, DO 0, read_in_transaction",
        "NOWAIT, SET transaction_isolation = 'READ-COMMITTED', read_in_transaction",
        "SKIP LOCKED, DO 0, read_by_function"
    })
    void readThatDoesNotWaitLocksAfterTheEarlierStatements(String option, String start, String procedure) {
        String update = "UPDATE seat SET buyer = 1 WHERE id = 1; ";
        String read = "SELECT name INTO @name FROM event WHERE id = 1 FOR UPDATE " + option + "; ";
        Stream.of(
                        "PROCEDURE read_event() BEGIN " + update + read,
                        "PROCEDURE read_in_transaction() BEGIN START TRANSACTION; CALL read_event(); COMMIT; ",
                        "FUNCTION lock_event() RETURNS INT READS SQL DATA BEGIN " + read + "RETURN 0; ",
                        "PROCEDURE read_by_function() BEGIN " + update + "DO lock_event(); ")
                .forEach(definition -> cluster.executeStatement(other, "CREATE " + definition + "END"));
        cluster.executeScript(other, "BEGIN; " + LOCK_SEAT);
        cluster.executeScript(caller, start);
        CompletableFuture<Response> call = cluster.startStatement(caller, "CALL " + procedure + "()");

        assertThat(cluster.tryStatement(other, LOCK_EVENT))
                .as("error from the lock of the later statement")
                .isZero();

        cluster.executeStatement(other, "COMMIT");
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
        assertThat(cluster.executeStatement(caller, "SELECT @name").listKeys()).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOWAIT", "SKIP LOCKED"})
    void callEndsIfEachExecutionNeedsAnotherEarlierLock(String option) {
        cluster.executeStatement(other, """
                CREATE PROCEDURE lock_random_seat() BEGIN
                  DECLARE seat_id INT DEFAULT 2 + RAND() * 1e9;
                  START TRANSACTION;
                  UPDATE seat SET buyer = 1 WHERE id = seat_id;
                  SELECT name INTO @name FROM event WHERE id = 1 FOR UPDATE %s;
                  COMMIT;
                END""".formatted(option));

        assertThat(cluster.tryStatement(caller, "CALL lock_random_seat()")).isZero();

        assertThat(cluster.getTransactionManager(1).getStatus().counters().get("cluster_lock_requests"))
                .isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOWAIT", "SKIP LOCKED"})
    void readThatDoesNotWaitLocksAfterAnEarlierParent(String option) {
        cluster.executeStatement(
                other,
                "CREATE TABLE orders (id INT PRIMARY KEY, event_id INT, FOREIGN KEY (event_id) REFERENCES event (id))");
        cluster.executeStatement(other, """
                CREATE PROCEDURE order_seat() BEGIN
                  START TRANSACTION;
                  INSERT INTO orders VALUES (1, 1);
                  SELECT id INTO @seat FROM seat WHERE id = 1 FOR UPDATE %s;
                  COMMIT;
                END""".formatted(option));
        cluster.executeScript(other, "BEGIN; " + LOCK_EVENT);
        cluster.runLogRound();
        CompletableFuture<Response> call = cluster.startStatement(caller, "CALL order_seat()");

        assertThat(cluster.tryStatement(other, LOCK_SEAT)).isZero();

        cluster.executeStatement(other, "COMMIT");
        assertThat(cluster.awaitResult(call).errorNumber()).isZero();
    }

    @Test
    @ExpectedFailure(issue = "nowait_in_function_locks_out_of_order", message = "the lock of the later statement")
    void readThatDoesNotWaitLocksAfterTheEarlierStatementsOfItsFunction() {
        cluster.executeStatement(other, """
                CREATE FUNCTION take_seat() RETURNS INT MODIFIES SQL DATA BEGIN
                  UPDATE seat SET buyer = 1 WHERE id = 1;
                  RETURN (SELECT name FROM event WHERE id = 1 FOR UPDATE SKIP LOCKED);
                END""");
        cluster.executeScript(other, "BEGIN; " + LOCK_SEAT);
        cluster.executeStatement(caller, "BEGIN");
        var _ = cluster.startStatement(caller, "DO take_seat()");

        assertThat(cluster.tryStatement(other, LOCK_EVENT))
                .as("error from the lock of the later statement")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"id = 1", "id < 3"})
    void lockedRowFailsNowaitBeforeTheWaitOfALaterStatement(String condition) {
        cluster.executeStatement(other, """
                CREATE PROCEDURE lock_twice() BEGIN
                  START TRANSACTION;
                  SELECT COUNT(*) INTO @count FROM event WHERE %s FOR UPDATE NOWAIT;
                  CALL sell();
                  SELECT name INTO @name FROM event WHERE id = 2 FOR UPDATE NOWAIT;
                  COMMIT;
                END""".formatted(condition));
        cluster.executeScript(other, "BEGIN; " + LOCK_SEAT + "; " + LOCK_EVENT);

        assertThat(cluster.tryStatement(caller, "CALL lock_twice()")).isEqualTo(3572);
    }

    @Test
    void commitIgnoresLocalVariablesOfACallWithAResultSet() {
        cluster.executeStatement(other, """
                CREATE PROCEDURE book() BEGIN
                  DECLARE sold_count INT;
                  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
                  SELECT sold INTO sold_count FROM event WHERE id = 1;
                  SELECT 'booking';
                  IF sold_count < 10 THEN UPDATE seat SET buyer = buyer * 2 WHERE id = 1; END IF;
                END""");
        cluster.executeStatement(other, "UPDATE seat SET buyer = 1");
        cluster.executeScript(caller, "BEGIN; SELECT COUNT(*) FROM seat WHERE buyer > 0");
        cluster.executeStatement(other, "UPDATE seat SET buyer = 2");
        cluster.executeStatement(caller, "CALL book()");
        cluster.executeStatement(other, "UPDATE event SET sold = 1 WHERE id = 1");

        assertThat(cluster.tryStatement(caller, "COMMIT"))
                .as("the error of COMMIT")
                .isZero();
    }

    @Test
    void statementAfterAFailedOneLeavesNoLock() {
        cluster.executeScript(other, "BEGIN; " + LOCK_SEAT);
        cluster.executeScript(
                caller, "SET innodb_lock_wait_timeout = 1; BEGIN; UPDATE event SET name = 1 WHERE id = 2");

        assertThat(cluster.tryStatement(caller, "CALL sell()")).isEqualTo(1205);

        assertThat(cluster.tryStatement(other, LOCK_EVENT)).isZero();
    }

    @Test
    void updateAfterTheIncrementOfAHotCounterClaimsItsRow() {
        String increment = "UPDATE event SET sold = sold + 1 WHERE id = 1";
        cluster.executeStatement(
                other,
                "CREATE PROCEDURE count_and_sell() BEGIN " + increment
                        + "; UPDATE seat SET buyer = 1 WHERE id = 1; END");
        // Conflicts make the counter hot. Their period is virtual time.
        for (int round = 0; round < 8; round++) {
            cluster.executeScript(
                    caller, "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT * FROM event WHERE id = 1");
            cluster.executeStatement(other, increment);
            assertThat(cluster.tryStatement(caller, "DELETE FROM event WHERE id = 1"))
                    .isEqualTo(Response.CONFLICT);
        }

        cluster.executeScript(caller, "BEGIN; CALL count_and_sell(); ROLLBACK; BEGIN; CALL count_and_sell()");

        assertThat(cluster.getTransactionManager(1).getStatus().counters().get("guarded_deltas"))
                .isPositive();
        assertThat(cluster.tryStatement(other, LOCK_SEAT)).isEqualTo(3572);
    }
}
