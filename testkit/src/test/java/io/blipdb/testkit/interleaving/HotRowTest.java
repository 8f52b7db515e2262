package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Buyers on all nodes sell one event, whose row is the parent of their orders. */
@Timeout(300)
class HotRowTest {
    private static final int BUYER_COUNT = 30;
    private static final String LOAD = "SELECT * FROM d.events WHERE id = 1";
    private static final String DECREMENT =
            "UPDATE d.events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1";
    private static final String INSERT = "INSERT INTO d.orders (event_id) VALUES (1)";
    private static final String TRY_LOCK = "SELECT id FROM d.events WHERE id = 1 FOR UPDATE ";

    /** Two ticks. */
    private static final Duration RELEASE_TIME = Duration.ofMillis(20);

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, UnaryOperator.identity(), Duration.ofSeconds(4));

    private final SimulatedConnection other = cluster.openConnection(0);
    private final List<SimulatedConnection> buyers = IntStream.range(0, BUYER_COUNT)
            .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
            .toList();

    private int conflictCount;

    @BeforeEach
    void createEvent() {
        cluster.executeScript(other, """
                CREATE DATABASE d; CREATE TABLE d.events (id INT PRIMARY KEY, remaining INT NOT NULL);
                CREATE TABLE d.orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT,
                  FOREIGN KEY (event_id) REFERENCES d.events (id)) AUTO_INCREMENT 1000;
                INSERT INTO d.events VALUES (1, 10000), (2, 0)""");
        // The reservations of generated ids take real time.
        buyers.forEach(buyer -> IntStream.range(0, 10).forEach(_ -> cluster.executeStatement(buyer, INSERT)));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SERIALIZABLE    | " + LOAD + "; " + DECREMENT,
                "REPEATABLE-READ | " + LOAD + "; " + DECREMENT,
                "SERIALIZABLE    | " + DECREMENT + "; " + LOAD,
                "SERIALIZABLE    | " + TRY_LOCK + "; SELECT COUNT(*) FROM d.orders WHERE event_id = 1"
            })
    void saleThatReadsTheRowAwaitsNoNeedlessRound(String level, String script) {
        setLevel(level);
        runSales(script + "; " + INSERT, 3);
        assertThat(conflictCount).as("the conflicts of the opening").isLessThan(2 * BUYER_COUNT);
        conflictCount = 0;
        long initialCount = sumCounter("cluster_lock_requests") + sumCounter("barrier_rounds");

        runSales(script + "; " + INSERT, 5);

        assertThat(conflictCount).isZero();
        // A plain read has a barrier before it queues, and a write replaces a preemptible lock. The first buyers find
        // no queue.
        int roundCount = 1 + (script.startsWith(LOAD) ? 1 : 0) + (level.equals("REPEATABLE-READ") ? 1 : 0);
        assertThat(sumCounter("cluster_lock_requests") + sumCounter("barrier_rounds") - initialCount)
                .isLessThan((5 * roundCount + 1) * BUYER_COUNT + 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE-READ", "READ-COMMITTED"})
    void buyersLeaveTheQueueOfACounterThatTurnsHot(String level) {
        setLevel(level);
        List<CompletableFuture<Response>> sales = startOpening("BEGIN");

        // The second holder gets the row before the waiters leave.
        assertThat(commitUntilAllAreAnswered(sales)).isLessThanOrEqualTo(2);

        assertThat(sales).allMatch(sale -> sale.join().summary().startsWith("changed 1"));
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "COMMIT"));
        assertRemaining(10000 - BUYER_COUNT);
    }

    @Test
    @ExpectedFailure(issue = "large_opening_sells_late", message = "lock requests")
    void buyerOfAnOpeningRequestsTheCounterOnce() {
        long initialCount = sumCounter("cluster_lock_requests");

        commitUntilAllAreAnswered(startOpening("BEGIN"));

        assertThat(sumCounter("cluster_lock_requests") - initialCount)
                .as("lock requests")
                .isLessThan(BUYER_COUNT * 3 / 2);
    }

    @Test
    void buyersThatLeaveTheQueueSellOnlyTheStock() {
        cluster.executeStatement(other, "UPDATE d.events SET remaining = 12 WHERE id = 1");
        List<CompletableFuture<Response>> sales = startOpening("BEGIN");

        commitUntilAllAreAnswered(sales);

        assertThat(sales.stream().filter(sale -> sale.join().summary().startsWith("changed 1")))
                .hasSize(12);
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "COMMIT"));
        assertRemaining(0);
    }

    @Test
    void buyersThatReadTheCounterAfterwardsStayInItsQueue() {
        List<CompletableFuture<Response>> sales = startOpening("BEGIN");
        List<SimulatedConnection> waiters = new ArrayList<>(buyers);
        while (!waiters.isEmpty()) {
            cluster.runUntil(() -> false, RELEASE_TIME);
            List<SimulatedConnection> holders = waiters.stream()
                    .filter(buyer -> sales.get(buyers.indexOf(buyer)).isDone())
                    .toList();
            assertThat(holders).hasSize(1);
            cluster.executeScript(holders.getFirst(), LOAD + "; COMMIT");
            waiters.removeAll(holders);
        }
    }

    /** With deltas they would all hold the counter, and then pass each other one by one to read it. */
    @ParameterizedTest
    @CsvSource({"SERIALIZABLE, false", "REPEATABLE-READ, false", "SERIALIZABLE, true"})
    void buyersOfAnOpeningThatReadTheCounterTakeNoDelta(String level, boolean isFirstHolderABuyer) {
        setLevel(level);
        List<String> statements = List.of("BEGIN", DECREMENT, LOAD, "COMMIT");
        cluster.executeScript(
                other,
                "BEGIN; "
                        + (isFirstHolderABuyer
                                ? DECREMENT + "; " + LOAD
                                : TRY_LOCK)); // It keeps the row beyond the tick at which waiters can leave its queue.
        SimulatedConnection nextHolder = cluster.openConnection(1);
        cluster.executeStatement(nextHolder, "BEGIN");
        var _ = cluster.startStatement(nextHolder, TRY_LOCK);
        List<CompletableFuture<Boolean>> sales = new ArrayList<>();
        for (SimulatedConnection buyer : buyers) {
            sales.add(runStatements(buyer, statements, 0, 1));
            cluster.runUntil(() -> false, Duration.ofMillis(1));
        }
        // A waiter that leaves, as in a move, shows nothing about the buyers.
        SimulatedConnection leaver = cluster.openConnection(2);
        cluster.executeStatement(leaver, "BEGIN");
        var _ = cluster.startStatement(leaver, DECREMENT);
        leaver.disconnect();
        cluster.runUntil(() -> false, RELEASE_TIME);

        cluster.executeStatement(other, "COMMIT");
        cluster.runUntil(() -> false, RELEASE_TIME);
        cluster.executeStatement(nextHolder, "COMMIT");
        sales.forEach(cluster::awaitResult);
        assertThat(sumCounter("guarded_deltas")).isZero();
        assertThat(conflictCount).isZero();
        assertRemaining(10000 - BUYER_COUNT - (isFirstHolderABuyer ? 1 : 0));
    }

    /** One server would hold the row for a sync of 0.1 ms in each sale, and so serve the last buyer after 0.4 s. */
    @Test
    @ExpectedFailure(issue = "long_queue_of_hot_row_times_out", message = "1205")
    void lastBuyerOfALongQueueGetsTheRowWithinItsTimeout() {
        List<SimulatedConnection> connections = openConnections(4000, "SET innodb_lock_wait_timeout = 1");

        assertThatNoException()
                .isThrownBy(() -> awaitSales(connections, List.of("BEGIN", DECREMENT, LOAD, "COMMIT"), 1));
    }

    @Test
    void holdersOfDeltasThatGoOnToReadTheCounterEachSeeAnotherValue() {
        int buyerCount = 1000;
        List<SimulatedConnection> connections = openConnections(buyerCount, "BEGIN");
        runSales(DECREMENT, 10);
        List<CompletableFuture<Response>> sales = connections.stream()
                .map(buyer -> buyer.submitStatement(DECREMENT))
                .toList();
        assertThat(sales).allMatch(sale -> cluster.awaitResult(sale).summary().startsWith("changed 1"));

        List<CompletableFuture<String>> values = connections.stream()
                .map(buyer -> buyer.submitStatement("SELECT remaining FROM d.events WHERE id = 1")
                        .thenCompose(read -> buyer.submitStatement("COMMIT")
                                .thenApply(commit -> commit.errorNumber() + ": " + read.listKeys())))
                .toList();

        int stock = 10000 - 10 * BUYER_COUNT;
        assertThat(values.stream().map(cluster::awaitResult).collect(toSet()))
                .isEqualTo(IntStream.range(stock - buyerCount, stock)
                        .mapToObj(value -> "0: [" + value + "]")
                        .collect(toSet()));
        assertRemaining(stock - buyerCount);
    }

    @Test
    void buyersThatHaveLoadedTheCounterFailAtItsFirstChange() {
        SimulatedConnection blocker = cluster.openConnection(1);
        cluster.executeScript(other, "BEGIN; " + DECREMENT);
        cluster.executeStatement(blocker, "BEGIN");
        var _ = cluster.startStatement(blocker, TRY_LOCK);
        List<CompletableFuture<Response>> sales = startOpening("BEGIN; " + LOAD);
        cluster.runUntil(() -> false, RELEASE_TIME);
        assertThat(sales).noneMatch(CompletableFuture::isDone);

        cluster.executeStatement(other, "COMMIT");
        cluster.runUntil(() -> false, RELEASE_TIME);

        assertThat(sales).allMatch(sale -> sale.isDone() && sale.join().errorNumber() == Response.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOWAIT", "SKIP LOCKED"})
    void rowOfAnIdleReaderIsNotReportedAsLocked(String lockOption) {
        beginReaderWithUpdateLock();

        assertThat(cluster.executeScript(other, "BEGIN; " + TRY_LOCK + lockOption)
                        .listKeys())
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id FROM d.events WHERE id = 2 FOR UPDATE", "INSERT INTO d.orders () VALUES ()"})
    void rowOfAReaderThatGoesOnElsewhereIsFree(String sql) {
        cluster.executeStatement(beginReaderWithUpdateLock(), sql);
        cluster.executeStatement(other, "BEGIN");

        CompletableFuture<Response> lock = other.submitStatement(TRY_LOCK + "NOWAIT");
        cluster.runUntil(lock::isDone, RELEASE_TIME);

        assertThat(lock).isCompletedWithValueMatching(response -> response.errorNumber() == 0);
    }

    /** The delays cover both orders of the two requests. A preempted reader still precedes the next buyer. */
    @ParameterizedTest
    @ValueSource(ints = {-5000, -600, -300, -100, 0, 100, 200, 300, 400, 600, 5000})
    void writeOfAReaderAndARequestThatCannotWaitExcludeEachOther(int writeDelayMicros) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeStatement(buyers.get(2), "BEGIN");
        CompletableFuture<Response> nextRead = buyers.get(2).submitStatement(LOAD);
        cluster.runUntil(() -> false, RELEASE_TIME);
        cluster.executeStatement(other, "BEGIN");
        Duration delay = Duration.ofNanos(Math.abs(writeDelayMicros) * 1000L);
        CompletableFuture<Response> write;
        CompletableFuture<Response> lock;
        if (writeDelayMicros < 0) {
            write = reader.submitStatement(DECREMENT);
            cluster.runUntil(() -> false, delay);
            lock = other.submitStatement(TRY_LOCK + "NOWAIT");
        } else {
            lock = other.submitStatement(TRY_LOCK + "NOWAIT");
            cluster.runUntil(() -> false, delay);
            write = reader.submitStatement(DECREMENT);
        }
        cluster.runUntil(() -> false, Duration.ofMillis(200));

        assertThat(lock)
                .isCompletedWithValueMatching(
                        response -> response.errorNumber() == (write.isDone() ? Response.LOCK_NOT_AVAILABLE : 0));
        cluster.executeStatement(other, "ROLLBACK");
        assertThat(cluster.awaitResult(write).summary()).startsWith("changed 1");
        assertThat(cluster.tryStatement(other, TRY_LOCK + "NOWAIT")).isEqualTo(Response.LOCK_NOT_AVAILABLE);
        assertThat(nextRead).isNotDone();
        cluster.executeStatement(reader, "COMMIT");
        assertRemaining(10000 - 3 * BUYER_COUNT - 1);
    }

    @Test
    void preemptedReaderClosesNoCycle() {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeScript(other, "BEGIN; " + TRY_LOCK + "NOWAIT");
        cluster.executeStatement(reader, "SELECT id FROM d.events WHERE id = 2 FOR UPDATE NOWAIT");

        CompletableFuture<Response> wait =
                cluster.startStatement(other, "SELECT id FROM d.events WHERE id = 2 FOR UPDATE");
        cluster.executeStatement(reader, "COMMIT");

        assertThat(cluster.awaitResult(wait).listKeys()).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1213"})
    void lockOfAReaderClosesACycleOnlyAfterItsWrite(boolean writes, int expectedError) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeScript(other, "BEGIN; SELECT id FROM d.events WHERE id = 2 FOR UPDATE");
        cluster.executeStatement(reader, writes ? DECREMENT : "DO 1");
        CompletableFuture<Response> wait = reader.submitStatement("SELECT id FROM d.events WHERE id = 2 FOR UPDATE");
        cluster.runUntil(wait::isDone, RELEASE_TIME);

        assertThat(cluster.tryStatement(other, TRY_LOCK)).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                TRY_LOCK,
                TRY_LOCK + "NOWAIT",
                TRY_LOCK + "SKIP LOCKED",
                "SELECT id FROM d.events ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
            })
    void readerOnASilentNodeDoesNotBlockItsRow(String sql) {
        beginReaderWithUpdateLock();
        Runnable resume = cluster.pauseNode(1);
        cluster.executeStatement(other, "BEGIN");

        CompletableFuture<Response> lock = other.submitStatement(sql);
        cluster.runUntil(lock::isDone, Duration.ofSeconds(1));

        resume.run();
        assertThat(lock)
                .isCompletedWithValueMatching(response -> response.listKeys().equals(List.of("1")));
    }

    @ParameterizedTest
    @ValueSource(strings = {TRY_LOCK, TRY_LOCK + "NOWAIT", TRY_LOCK + "SKIP LOCKED", DECREMENT})
    void readerThatHasLockedTheRowFailsAfterItsEviction(String sql) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeStatement(reader, sql);
        cluster.runUntil(() -> false, Duration.ofMillis(200));
        assertThat(cluster.tryStatement(other, TRY_LOCK + "NOWAIT")).isEqualTo(Response.LOCK_NOT_AVAILABLE);
        Runnable resume = cluster.pauseUntilEvicted(1);
        cluster.executeScript(other, "BEGIN; " + TRY_LOCK + "NOWAIT; COMMIT");
        resume.run();
        cluster.runUntil(() -> false, Duration.ofSeconds(5));

        // A transaction with writes may also be told that its node has left the primary component.
        assertThat(cluster.tryStatement(reader, "COMMIT")).isIn(Response.CONFLICT, 1047);
        assertRemaining(10000 - 3 * BUYER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOWAIT", "SKIP LOCKED"})
    void writeOfAReaderOnAnIsolatedNodeWaitsForTheNextHolder(String lockOption) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        Runnable repair = cluster.isolateNode(1);
        CompletableFuture<Response> write = reader.submitStatement(DECREMENT);
        cluster.executeStatement(other, "BEGIN");
        CompletableFuture<Response> lock = other.submitStatement(TRY_LOCK + lockOption);
        cluster.runUntil(() -> false, Duration.ofSeconds(1));
        assertThat(lock)
                .isCompletedWithValueMatching(response -> response.rows().size() == 1);

        repair.run();
        cluster.runUntil(write::isDone, Duration.ofSeconds(1));

        assertThat(write).isNotDone();
        cluster.executeStatement(other, "ROLLBACK");
        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        cluster.executeStatement(reader, "COMMIT");
        assertRemaining(10000 - 3 * BUYER_COUNT - 1);
    }

    @Test
    void killQueryEndsTheWaitForTheWriterOfASilentNode() {
        SimulatedConnection killer = cluster.openConnection(0);
        List<String> connectionIds =
                cluster.executeStatement(other, "SELECT CONNECTION_ID()").listKeys();
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeStatement(reader, DECREMENT);
        Runnable resume = cluster.pauseNode(1);
        cluster.executeStatement(other, "BEGIN");
        CompletableFuture<Response> lock = cluster.startStatement(other, TRY_LOCK);

        cluster.executeStatement(killer, "KILL QUERY " + connectionIds.getFirst());
        cluster.runUntil(lock::isDone, Duration.ofSeconds(1));

        resume.run();
        assertThat(lock).isCompletedWithValueMatching(response -> response.errorNumber() == 1317);
        // This request follows the cancellation in the log.
        cluster.executeStatement(other, "SELECT id FROM d.events WHERE id = 2 FOR UPDATE");
        cluster.executeStatement(reader, "COMMIT");
        assertThat(cluster.tryStatement(killer, TRY_LOCK + "NOWAIT")).isZero();
    }

    /** The lock expires after 100 ms. The reader writes an absolute value, so only one of the two sales may commit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 99, 100, 105, 110, 120})
    void writeAtTheExpiryOfTheLockLosesNoUpdate(int delayMillis) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        int remaining = Integer.parseInt(cluster.executeStatement(reader, "SELECT remaining FROM d.events WHERE id = 1")
                .listKeys()
                .getFirst());
        CompletableFuture<Response> sale =
                other.submitStatement("UPDATE d.events SET remaining = remaining * 2 WHERE id = 1");
        cluster.runUntil(() -> false, Duration.ofMillis(delayMillis));

        boolean commits =
                cluster.tryStatement(reader, "UPDATE d.events SET remaining = " + (remaining - 1) + " WHERE id = 1")
                                == 0
                        && cluster.tryStatement(reader, "COMMIT") == 0;

        assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
        assertRemaining(2 * (commits ? remaining - 1 : remaining));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DO 1", DECREMENT})
    void disconnectedReaderReleasesTheRow(String sql) {
        SimulatedConnection reader = beginReaderWithUpdateLock();
        cluster.executeStatement(reader, sql);

        reader.disconnect();
        cluster.runUntil(() -> false, RELEASE_TIME);

        assertThat(cluster.tryStatement(other, TRY_LOCK + "NOWAIT")).isZero();
        assertRemaining(10000 - 3 * BUYER_COUNT);
    }

    /** Returns a connection to node 1, whose plain read at REPEATABLE READ has queued for the row. */
    private SimulatedConnection beginReaderWithUpdateLock() {
        setLevel("REPEATABLE-READ");
        runSales(LOAD + "; " + DECREMENT, 3);
        SimulatedConnection reader = buyers.get(1);
        cluster.executeScript(other, "BEGIN; " + TRY_LOCK);
        cluster.executeStatement(reader, "BEGIN");
        CompletableFuture<Response> read = cluster.startStatement(reader, LOAD);
        assertThat(read).isNotDone();
        cluster.executeStatement(other, "ROLLBACK");
        cluster.awaitResult(read);
        return reader;
    }

    /** All buyers run {@code script}, and then send their decrements at once. Returns once each is answered or queued. */
    private List<CompletableFuture<Response>> startOpening(String script) {
        buyers.forEach(buyer -> cluster.executeScript(buyer, script));
        int expectedCount = countLockWaits() + BUYER_COUNT;
        List<CompletableFuture<Response>> sales =
                buyers.stream().map(buyer -> buyer.submitStatement(DECREMENT)).toList();
        // The first decrements are planned on real threads.
        assertThat(cluster.waitUntil(() -> countLockWaits()
                                + sales.stream()
                                        .filter(CompletableFuture::isDone)
                                        .count()
                        >= expectedCount))
                .isTrue();
        return sales;
    }

    private int countLockWaits() {
        return cluster.getTransactionManager(0).listLockWaits(Integer.MAX_VALUE).size();
    }

    /** Returns the number of commits, which follow each other after two ticks. */
    private int commitUntilAllAreAnswered(List<CompletableFuture<Response>> sales) {
        List<SimulatedConnection> committers = new ArrayList<>();
        cluster.runUntil(() -> false, RELEASE_TIME);
        while (!sales.stream().allMatch(CompletableFuture::isDone)) {
            committers.add(IntStream.range(0, BUYER_COUNT)
                    .filter(index -> sales.get(index).isDone() && !committers.contains(buyers.get(index)))
                    .mapToObj(buyers::get)
                    .findFirst()
                    .orElseThrow());
            cluster.executeStatement(committers.getLast(), "COMMIT");
            // The waiters on the committer's node leave the queue at one tick, and those on other nodes at the next.
            cluster.runTick();
            cluster.runTick();
        }
        return committers.size();
    }

    /** Each buyer commits {@code saleCount} transactions of {@code script}, and repeats those that fail. */
    private void runSales(String script, int saleCount) {
        List<String> statements = List.of(("BEGIN; " + script + "; COMMIT").split("; "));
        awaitSales(buyers, statements, saleCount);
    }

    private List<SimulatedConnection> openConnections(int connectionCount, String firstStatement) {
        List<SimulatedConnection> connections = IntStream.range(0, connectionCount)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();
        connections.forEach(connection -> cluster.executeStatement(connection, firstStatement));
        return connections;
    }

    private void awaitSales(List<SimulatedConnection> connections, List<String> statements, int saleCount) {
        cluster.awaitResult(CompletableFuture.allOf(connections.stream()
                .map(buyer -> runStatements(buyer, statements, 0, saleCount))
                .toArray(CompletableFuture[]::new)));
    }

    private CompletableFuture<Boolean> runStatements(
            SimulatedConnection buyer, List<String> statements, int index, int saleCount) {
        if (index == statements.size()) {
            return saleCount == 1
                    ? CompletableFuture.completedFuture(true)
                    : runStatements(buyer, statements, 0, saleCount - 1);
        }
        return buyer.submitStatement(statements.get(index)).thenCompose(response -> {
            assertThat(response.errorNumber()).isIn(0, Response.CONFLICT);
            conflictCount += response.endsTransaction() ? 1 : 0;
            return runStatements(buyer, statements, response.endsTransaction() ? 0 : index + 1, saleCount);
        });
    }

    private void setLevel(String level) {
        buyers.forEach(buyer -> cluster.executeStatement(buyer, "SET transaction_isolation = '" + level + "'"));
    }

    /** Uses new connections, since an open transaction reads its earlier snapshot. */
    private void assertRemaining(int expected) {
        for (int nodeId = 0; nodeId < SqlCluster.MEMBER_COUNT; nodeId++) {
            assertThat(cluster.executeStatement(
                                    cluster.openConnection(nodeId), "SELECT remaining FROM d.events WHERE id = 1")
                            .listKeys())
                    .as("remaining on node %d", nodeId)
                    .containsExactly(Integer.toString(expected));
        }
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
