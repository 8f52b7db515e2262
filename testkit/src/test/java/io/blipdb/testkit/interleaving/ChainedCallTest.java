package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that lock one row execute on each other's uncommitted writes, and answer as if they had taken turns. */
@Timeout(120)
class ChainedCallTest {
    private static final int BUYER_COUNT = 30;
    private static final int SOLD_OUT = 1644;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(0);
    private final List<SimulatedConnection> buyers = new ArrayList<>();
    private int lastBuyerId;

    @BeforeEach
    void createSchema() {
        cluster.executeScript(administrator, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE event (id INT PRIMARY KEY, code INT UNIQUE, stock INT, sold INT, KEY (sold));
                CREATE TABLE total (id INT PRIMARY KEY, n INT);
                CREATE TABLE booking (id INT AUTO_INCREMENT PRIMARY KEY, buyer INT UNIQUE, event_id INT, unit INT, \
                  FOREIGN KEY (event_id) REFERENCES event (id)) AUTO_INCREMENT 1000;
                INSERT INTO event VALUES (1, 7, 1000, 0);
                INSERT INTO total VALUES (1, 0)""");
        for (int index = 0; index < BUYER_COUNT; index++) {
            buyers.add(cluster.openConnection(index % SqlCluster.MEMBER_COUNT));
            cluster.executeStatement(buyers.getLast(), "USE shop");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REPEATABLE READ | id = 1   | DO 0
            READ COMMITTED  | code = 7 | DO 0
            SERIALIZABLE    | id = 1   | SELECT sold INTO other FROM event WHERE id = 1
            REPEATABLE READ | id = 1   | UPDATE total SET n = unit WHERE id = 1
            REPEATABLE READ | id = 1   | UPDATE event SET stock = stock + 1 WHERE id = 1""")
    void callsOfOneNodeShareALockRequest(String level, String condition, String statement) {
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "SET SESSION TRANSACTION ISOLATION LEVEL " + level));
        openSale(condition, statement);
        long requestCount = sumCounter("cluster_lock_requests");

        assertThat(awaitErrors(startCalls(buyers))).containsOnly(0);

        assertThat(sumCounter("cluster_lock_requests") - requestCount).isLessThanOrEqualTo(BUYER_COUNT / 3);
        assertUnitsAreSoldInOrder(2 * BUYER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) + 1 INTO unit FROM booking WHERE event_id = 1",
                "SELECT IFNULL(MAX(booking.unit), 0) + 1 INTO unit FROM booking FOR UPDATE",
                "SELECT MAX(sold) INTO unit FROM event WHERE id BETWEEN 0 AND 9"
            })
    void scansSeeTheRowsOfEarlierCalls(String statement) {
        buyers.forEach(
                buyer -> cluster.executeStatement(buyer, "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE"));
        openSale("id = 1", statement);

        assertThat(awaitErrors(startCalls(buyers))).containsOnly(0);
        assertUnitsAreSoldInOrder(2 * BUYER_COUNT);
    }

    /** An increment leaves the row's queue once the counter is hot. In a few openings its grant precedes the cancellation. */
    @RepeatedTest(value = 100, failureThreshold = 1)
    void callThatHasLeftTheQueueDoesNotWaitInAChainForItsOwnLock() {
        buyers.forEach(
                buyer -> cluster.executeStatement(buyer, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"));

        openSale("id = 1", "UPDATE event SET stock = stock + 1 WHERE id = 1");

        assertUnitsAreSoldInOrder(BUYER_COUNT);
    }

    @Test
    void soldOutWaitsForTheCommitOfTheLastUnit() {
        openSale("id = 1", "DO 0");
        cluster.executeStatement(administrator, "UPDATE event SET stock = sold + 2");
        long chainedCount = getCounter(1, "chained_writesets");
        List<CompletableFuture<Response>> calls = startCalls(listBuyersOfNode(1));
        assertThat(cluster.waitUntil(() -> getCounter(1, "chained_writesets") > chainedCount))
                .isTrue();

        Runnable reconnect = cluster.isolateNode(1);
        cluster.runUntil(() -> false, Duration.ofMillis(500));

        assertThat(calls).noneMatch(CompletableFuture::isDone);
        reconnect.run();
        assertThat(awaitErrors(calls))
                .containsOnly(0, SOLD_OUT)
                .filteredOn(error -> error == 0)
                .hasSize(2);
        assertUnitsAreSoldInOrder(BUYER_COUNT + 2);
    }

    @Test
    void pausedNodeLosesTheRowAndRepeatsItsCalls() {
        openSale("id = 1", "DO 0");
        long chainedCount = getCounter(1, "chained_writesets");
        List<CompletableFuture<Response>> pausedCalls = startCalls(listBuyersOfNode(1));
        assertThat(cluster.waitUntil(() -> getCounter(1, "chained_writesets") > chainedCount + 1))
                .isTrue();

        Runnable resume = cluster.pauseNode(1);
        List<CompletableFuture<Response>> otherCalls = startCalls(listBuyersOfNode(2));
        cluster.runUntil(() -> otherCalls.stream().allMatch(CompletableFuture::isDone), Duration.ofMillis(400));

        assertThat(otherCalls).allMatch(CompletableFuture::isDone);
        resume.run();
        assertThat(awaitErrors(otherCalls)).containsOnly(0);
        assertThat(awaitErrors(pausedCalls)).containsOnly(0);
        assertUnitsAreSoldInOrder(BUYER_COUNT + pausedCalls.size() + otherCalls.size());
    }

    @Test
    void rowIsFreeOnceTheLastCallHasReturned() {
        openSale("id = 1", "DO 0");

        assertThat(awaitErrors(startCalls(buyers))).containsOnly(0);
        assertThat(cluster.tryStatement(administrator, "SELECT * FROM event WHERE id = 1 FOR UPDATE NOWAIT"))
                .isZero();
    }

    @Test
    void waitingCallsTimeOutAndAreKilledOneByOne() {
        openSale("id = 1", "DO 0");
        List<SimulatedConnection> waiters = listBuyersOfNode(1);
        cluster.executeStatement(waiters.get(0), "SET innodb_lock_wait_timeout = 1");
        String killedId = cluster.executeStatement(waiters.get(1), "SELECT CONNECTION_ID()")
                .listKeys()
                .getFirst();
        cluster.executeScript(administrator, "BEGIN; SELECT * FROM event WHERE id = 1 FOR UPDATE");
        List<CompletableFuture<Response>> calls = startCalls(waiters);

        assertThat(cluster.awaitResult(calls.get(0)).errorNumber()).isEqualTo(1205);
        cluster.executeStatement(cluster.openConnection(2), "KILL QUERY " + killedId);
        assertThat(cluster.awaitResult(calls.get(1)).errorNumber()).isEqualTo(1317);
        assertThat(calls.subList(2, calls.size())).noneMatch(CompletableFuture::isDone);

        cluster.executeScript(waiters.get(0), "ROLLBACK");
        cluster.executeScript(administrator, "COMMIT");
        assertThat(awaitErrors(calls.subList(2, calls.size()))).containsOnly(0);
        assertUnitsAreSoldInOrder(BUYER_COUNT + calls.size() - 2);
    }

    @Test
    void callThatNeedsAnotherLockedRowWaitsAlone() {
        openSale(
                "id = 1", "IF buyer = " + (BUYER_COUNT + 5) + " THEN UPDATE total SET n = n + 10 WHERE id = 1; END IF");
        cluster.executeScript(administrator, "BEGIN; UPDATE total SET n = 1 WHERE id = 1");
        List<CompletableFuture<Response>> calls = startCalls(buyers);
        cluster.runUntil(() -> false, Duration.ofMillis(500));
        assertThat(calls.get(4)).isNotDone();

        cluster.executeStatement(administrator, "COMMIT");

        assertThat(awaitErrors(calls)).containsOnly(0);
        assertThat(cluster.executeStatement(administrator, "SELECT n FROM total")
                        .listKeys())
                .containsExactly("11");
        assertUnitsAreSoldInOrder(2 * BUYER_COUNT);
    }

    /** The attempt to publish the copy makes the calls leave their chains, and then times out behind the open insert. */
    @Test
    void callsAreChainedAgainAfterTheTableLockOfACopy() {
        cluster.executeStatement(
                administrator, "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, note INT) AUTO_INCREMENT 1000");
        openSale("id = 1", "INSERT INTO ledger (note) VALUES (unit)");
        cluster.executeScript(administrator, "BEGIN; INSERT INTO ledger (note) VALUES (0)");
        long waitCount = getCounter(1, "row_lock_waits");
        CompletableFuture<Response> copy =
                cluster.openConnection(1).submitStatement("ALTER TABLE shop.ledger MODIFY note VARCHAR(9)");
        assertThat(cluster.waitInRealTime(() -> getCounter(1, "row_lock_waits") > waitCount))
                .isTrue();
        long chainedCount = sumCounter("chained_writesets");

        assertThat(awaitErrors(startCalls(buyers))).containsOnly(0);

        assertThat(sumCounter("chained_writesets") - chainedCount).isGreaterThan(BUYER_COUNT / 2);
        cluster.executeStatement(administrator, "COMMIT");
        assertThat(cluster.awaitResult(copy).errorNumber()).isZero();
        assertUnitsAreSoldInOrder(2 * BUYER_COUNT);
    }

    /** All nodes run for 50 µs after each pause, which exceeds the duration of a chain with short rounds. */
    @ParameterizedTest
    @ValueSource(ints = {25, 60, 120})
    void callsOfAStarvedNodeShareALockRequest(int pauseMillis) {
        openSale("id = 1", "DO 0");
        long requestCount = sumCounter("cluster_lock_requests");
        List<CompletableFuture<Response>> calls = startCalls(buyers);

        for (int step = 0; step < 2000 && !calls.stream().allMatch(CompletableFuture::isDone); step++) {
            List<Runnable> resumes = IntStream.range(0, SqlCluster.MEMBER_COUNT)
                    .mapToObj(cluster::pauseNode)
                    .toList();
            cluster.runUntil(() -> false, Duration.ofMillis(pauseMillis));
            resumes.forEach(Runnable::run);
            cluster.runUntil(() -> false, Duration.ofNanos(50_000));
        }

        assertThat(awaitErrors(calls)).containsOnly(0);
        assertUnitsAreSoldInOrder(2 * BUYER_COUNT);
        assertThat(sumCounter("cluster_lock_requests") - requestCount)
                .as("lock requests")
                .isLessThanOrEqualTo(BUYER_COUNT / 3);
    }

    /** Every buyer buys once, which makes the row contended on all nodes. */
    private void openSale(String condition, String statement) {
        cluster.executeStatement(administrator, """
            CREATE PROCEDURE sell(buyer INT) BEGIN
              DECLARE unit, last_unit, other INT;
              DECLARE EXIT HANDLER FOR SQLSTATE '45000' BEGIN ROLLBACK; RESIGNAL; END;
              START TRANSACTION;
              SELECT sold + 1, stock INTO unit, last_unit FROM event WHERE %s FOR UPDATE;
              IF unit > last_unit THEN SIGNAL SQLSTATE '45000'; END IF;
              UPDATE event SET sold = unit WHERE id = 1;
              %s;
              INSERT INTO booking (buyer, event_id, unit) VALUES (buyer, 1, unit);
              COMMIT;
            END""".formatted(condition, statement));
        assertThat(awaitErrors(startCalls(buyers))).containsOnly(0);
    }

    private List<SimulatedConnection> listBuyersOfNode(int nodeId) {
        return IntStream.range(0, BUYER_COUNT)
                .filter(index -> index % SqlCluster.MEMBER_COUNT == nodeId)
                .mapToObj(buyers::get)
                .toList();
    }

    private List<CompletableFuture<Response>> startCalls(List<SimulatedConnection> callers) {
        return callers.stream()
                .map(caller -> caller.submitStatement("CALL sell(" + ++lastBuyerId + ")"))
                .toList();
    }

    private List<Integer> awaitErrors(List<CompletableFuture<Response>> calls) {
        // A call that has waited for a lock until its timeout would succeed too.
        cluster.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(10));
        assertThat(calls).allMatch(CompletableFuture::isDone);
        return calls.stream().map(call -> call.join().errorNumber()).toList();
    }

    /** As in MySQL, the generated ids follow the order of the row lock. */
    private void assertUnitsAreSoldInOrder(int soldCount) {
        assertThat(cluster.executeStatement(administrator, "SELECT unit FROM booking ORDER BY id")
                        .listKeys())
                .isEqualTo(IntStream.rangeClosed(1, soldCount)
                        .mapToObj(String::valueOf)
                        .toList());
        assertThat(cluster.executeStatement(administrator, "SELECT sold FROM event FORCE INDEX (sold)")
                        .listKeys())
                .containsExactly(String.valueOf(soldCount));
    }

    private long sumCounter(String name) {
        return IntStream.range(0, SqlCluster.MEMBER_COUNT)
                .mapToLong(nodeId -> getCounter(nodeId, name))
                .sum();
    }

    private long getCounter(int nodeId, String name) {
        return cluster.getTransactionManager(nodeId).getStatus().counters().get(name);
    }
}
