package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sales of the last units of a counter that is hot on two of three nodes. One sale of 2 of its 3 units is uncommitted. */
@Timeout(300)
class HotCounterTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(1);
    private final SimulatedConnection second = cluster.openConnection(2);

    @BeforeEach
    void beginFirstSale() {
        cluster.executeScript(first, """
                CREATE DATABASE d;
                CREATE TABLE d.stock (id INT PRIMARY KEY, remaining INT NOT NULL);
                INSERT INTO d.stock VALUES (2, 1)""");
        // Conflicts on both nodes make the counter hot. Their period is virtual time.
        for (int round = 0; round < 4; round++) {
            causeConflict(first, second);
            causeConflict(second, first);
        }
        cluster.executeScript(first, "UPDATE d.stock SET remaining = 3 WHERE id = 2; BEGIN; " + formatSale(2));
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 1; BEGIN");
    }

    @Test
    void saleOfAReservedUnitTimesOut() {
        assertThat(cluster.awaitResult(second.submitStatement(formatSale(2))).errorNumber())
                .isEqualTo(1205);
    }

    @Test
    void saleOfTheLastFreeUnitDoesNotWait() {
        cluster.executeScript(second, formatSale(1) + "; COMMIT");
        cluster.executeScript(first, "COMMIT");

        assertRemaining("0");
    }

    @Test
    void secondSaleOfATransactionCountsItsFirst() {
        cluster.executeScript(second, formatSale(1));

        assertThat(cluster.awaitResult(second.submitStatement(formatSale(1))).errorNumber())
                .isEqualTo(1205);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 0, SERIALIZABLE, COMMIT, 1",
        "2, 0, READ-COMMITTED, ROLLBACK, 0",
        "1, 0, READ-COMMITTED, COMMIT, 1",
        "0, 0, REPEATABLE-READ, COMMIT, 1",
        "0, 1, SERIALIZABLE, COMMIT, 1",
        "2, 1, SERIALIZABLE, ROLLBACK, 0"
    })
    void saleOfAReservedUnitWaitsForItsHolder(
            int nodeIndex, int autocommit, String level, String endSql, String expectedRemaining) {
        SimulatedConnection buyer = cluster.openConnection(nodeIndex);
        cluster.executeScript(
                buyer,
                "SELECT id FROM d.stock; SET autocommit = %d, transaction_isolation = '%s'"
                        .formatted(autocommit, level));
        CompletableFuture<Response> sale = buyer.submitStatement(formatSale(3));
        cluster.runUntil(sale::isDone, Duration.ofMillis(100));
        assertThat(sale).isNotDone();

        cluster.executeScript(first, endSql);

        assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
        cluster.executeScript(buyer, "COMMIT");
        assertRemaining(expectedRemaining);
    }

    @Test
    void salesThatAreReplayedTwiceDoNotDeadlock() {
        SimulatedConnection reader = cluster.openConnection(0);
        cluster.executeScript(second, formatSale(1));
        // The locking reads cause the first replays, and the commits the second ones.
        cluster.executeScript(reader, "INSERT INTO d.stock VALUES (3, 1)");
        for (SimulatedConnection buyer : List.of(first, second)) {
            cluster.executeScript(
                    buyer,
                    "SELECT id FROM d.stock WHERE id = 3 AND remaining = 0; SELECT id FROM d.stock WHERE id = 3 FOR SHARE");
        }
        cluster.executeScript(reader, "BEGIN; SELECT id FROM d.stock WHERE id = 2 FOR UPDATE");
        SimulatedConnection supplier = cluster.openConnection(1);
        cluster.executeScript(supplier, "BEGIN");
        CompletableFuture<Response> increment =
                supplier.submitStatement("UPDATE d.stock SET remaining = remaining + 1 WHERE id = 2");
        cluster.runUntil(increment::isDone, Duration.ofMillis(100));
        List<CompletableFuture<Response>> commits =
                List.of(first.submitStatement("COMMIT"), second.submitStatement("COMMIT"));
        cluster.runUntil(commits.getFirst()::isDone, Duration.ofMillis(100));

        cluster.executeScript(reader, "COMMIT");

        assertThat(commits)
                .map(commit -> cluster.awaitResult(commit).errorNumber())
                .containsOnly(0);
        assertRemaining("0");
    }

    @Test
    @ExpectedFailure(issue = "hot_counter_promises_last_unit_twice", message = "the locking read.*but was: 0")
    void lockingReadWaitsForAnUncommittedSaleOnAnotherNode() {
        Response read =
                cluster.awaitResult(second.submitStatement("SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE"));

        assertThat(read.errorNumber()).as("the locking read").isEqualTo(1205);
    }

    @Test
    @ExpectedFailure(issue = "unused_reservation_blocks_sales", message = "the later sale.*1205")
    void rollbackToASavepointReleasesTheReservation() {
        cluster.executeScript(first, "SAVEPOINT s; " + formatSale(1) + "; ROLLBACK TO s");

        assertLaterSaleSucceeds(second);
    }

    @Test
    void lockWaitTimeoutReleasesTheReservation() {
        assertThat(cluster.awaitResult(second.submitStatement(formatSale(2))).errorNumber())
                .isEqualTo(1205);

        assertLaterSaleSucceeds(first);
    }

    @Test
    void secondSaleOfAHolderPassesItsWaiter() {
        CompletableFuture<Response> waitingSale = second.submitStatement(formatSale(2));
        cluster.runUntil(waitingSale::isDone, Duration.ofMillis(100));

        assertLaterSaleSucceeds(first);

        cluster.executeScript(first, "COMMIT");
        assertThat(cluster.awaitResult(waitingSale).errorNumber()).isZero();
        cluster.executeScript(second, "COMMIT");
        assertRemaining("0");
    }

    @Test
    void secondSaleOfAHolderCountsTheEarlierSaleOfItsWaiter() {
        cluster.executeScript(second, formatSale(1));
        CompletableFuture<Response> waitingSale = first.submitStatement(formatSale(1));
        cluster.runUntil(waitingSale::isDone, Duration.ofMillis(100));
        assertThat(waitingSale).isNotDone();

        assertThat(cluster.awaitResult(second.submitStatement(formatSale(1))).errorNumber())
                .as("the sale of a fourth unit")
                .isIn(1205, 1213);
    }

    @Test
    void saleThatMatchesNoRowAfterItsWaitReleasesTheReservation() {
        CompletableFuture<Response> waitingSale = second.submitStatement(formatSale(2));
        cluster.runUntil(waitingSale::isDone, Duration.ofMillis(100));
        cluster.executeScript(first, "COMMIT; BEGIN");
        assertThat(cluster.awaitResult(waitingSale).errorNumber()).isZero();

        assertLaterSaleSucceeds(first);
    }

    @Test
    @ExpectedFailure(issue = "unused_reservation_blocks_sales", message = "the later sale.*1205")
    void saleOfAFreeUnitPassesAWaitingSaleOfAnotherTransaction() {
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50");
        startWaitingSale(second, 3);
        SimulatedConnection buyer = cluster.openConnection(1);
        cluster.executeScript(buyer, "BEGIN");

        assertLaterSaleSucceeds(buyer);
    }

    @Test
    @ExpectedFailure(issue = "hot_counter_upgrade_deadlocks", message = "the locking read.*1213")
    void holderOfASaleLocksItsCounterWhileASaleWaitsOnTheSameNode() {
        SimulatedConnection buyer = cluster.openConnection(1);
        cluster.executeScript(buyer, "BEGIN");
        startWaitingSale(buyer, 2);

        Response read =
                cluster.awaitResult(first.submitStatement("SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE"));

        assertThat(read.errorNumber()).as("the locking read").isZero();
    }

    /** Returns once the sale waits for a lock. Its planning takes real time, which no span of virtual time bounds. */
    private void startWaitingSale(SimulatedConnection buyer, int quantity) {
        CompletableFuture<Response> sale = buyer.submitStatement(formatSale(quantity));
        checkState(cluster.waitUntil(() -> sale.isDone()
                || !cluster.getTransactionManager(0).listLockWaits(1).isEmpty()));
        assertThat(sale).as("the sale of %d units", quantity).isNotDone();
    }

    private void assertLaterSaleSucceeds(SimulatedConnection buyer) {
        cluster.executeScript(buyer, "SET innodb_lock_wait_timeout = 1");
        assertThat(cluster.awaitResult(buyer.submitStatement(formatSale(1))).errorNumber())
                .as("the later sale")
                .isZero();
    }

    private static String formatSale(int quantity) {
        return "UPDATE d.stock SET remaining = remaining - %d WHERE id = 2 AND remaining >= %d"
                .formatted(quantity, quantity);
    }

    private void assertRemaining(String expected) {
        assertThat(cluster.executeScript(first, "SELECT remaining FROM d.stock WHERE id = 2")
                        .listKeys())
                .containsExactly(expected);
    }

    private void causeConflict(SimulatedConnection loser, SimulatedConnection winner) {
        cluster.executeScript(loser, "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT * FROM d.stock WHERE id = 2");
        cluster.executeStatement(winner, "UPDATE d.stock SET remaining = remaining + 1 WHERE id = 2");
        Response response = cluster.awaitResult(loser.submitStatement("DELETE FROM d.stock WHERE id = 2"));
        checkState(response.errorNumber() == Response.CONFLICT, "the DELETE ended with %s", response);
    }
}
