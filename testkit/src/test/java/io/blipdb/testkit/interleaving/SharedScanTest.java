package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** So many SKIP LOCKED reads start at once that most wait for a turn, and share its scan if they can. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharedScanTest {
    private static final int BUYER_COUNT = 600;
    private static final int SEAT_COUNT = 2000;
    private static final int LAGGING_NODE_ID = 2;

    private final List<SimulatedConnection> buyers = new ArrayList<>();
    private SqlCluster cluster;
    private SimulatedConnection administrator;

    @BeforeAll
    void createSeats() {
        cluster = new SqlCluster(1);
        administrator = cluster.openConnection(0);
        cluster.executeScript(
                administrator,
                """
                CREATE DATABASE d; CREATE TABLE d.notes (id INT PRIMARY KEY);
                CREATE TABLE d.seats (id INT PRIMARY KEY, status CHAR(4) NOT NULL, section INT NOT NULL, KEY (status));
                INSERT INTO d.seats VALUES\s"""
                        + IntStream.rangeClosed(1, SEAT_COUNT)
                                .mapToObj(id -> "(%d, 'free', %d)".formatted(id, id % 2))
                                .collect(Collectors.joining(",")));
        for (int index = 0; index < BUYER_COUNT; index++) {
            buyers.add(cluster.openConnection(index % SqlCluster.MEMBER_COUNT));
        }
    }

    @AfterEach
    void releaseSeats() {
        executeAll(_ -> "ROLLBACK");
        cluster.executeScript(administrator, "ROLLBACK; UPDATE d.seats SET status = 'free' WHERE status <> 'free'");
    }

    @AfterAll
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"})
    void scanOfAProcedureSeesItsOwnInsertAndNoOther(String level) {
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE IF NOT EXISTS d.add_and_find(seat INT) BEGIN
                    INSERT INTO seats VALUES (seat, 'free', 0);
                    SELECT id FROM seats WHERE status = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
                END""");
        executeAll(_ -> "SET TRANSACTION ISOLATION LEVEL " + level);
        executeAll(_ -> "BEGIN");

        executeAll(index -> "CALL d.add_and_find(" + (-1 - index) + ")");

        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(buyers.get(index).listLatestKeys()).containsExactly(String.valueOf(-1 - index));
        }
    }

    @Test
    void eachCallOfAFunctionInOneStatementGetsAnotherSeat() {
        cluster.executeStatement(administrator, """
                CREATE FUNCTION d.take_seat() RETURNS INT BEGIN
                    DECLARE seat INT;
                    SELECT id INTO seat FROM seats WHERE status = 'free' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
                    UPDATE seats SET status = 'sold' WHERE id = seat;
                    RETURN seat;
                END""");
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(_ -> "SELECT d.take_seat() UNION ALL SELECT d.take_seat()");

        assertThat(listIds(seats)).hasSize(2 * BUYER_COUNT).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"})
    void buyersGetTheLowestSeatsAndCanSellThem(String level) {
        executeAll(_ -> "SET TRANSACTION ISOLATION LEVEL " + level);
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(index -> formatQuery("TRUE", 1 + index % 3));

        assertThat(listIds(seats)).isEqualTo(listRange(1, 2 * BUYER_COUNT));
        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(seats.get(index).listKeys().stream().map(Integer::valueOf))
                    .hasSize(1 + index % 3)
                    .isSorted();
        }
        executeAll(index -> "UPDATE d.seats SET status = 'sold' WHERE id IN ("
                + String.join(",", seats.get(index).listKeys()) + ")");
        executeAll(_ -> "COMMIT");
        assertThat(listIds(List.of(
                        cluster.executeStatement(administrator, "SELECT id FROM d.seats WHERE status = 'sold'"))))
                .isEqualTo(listRange(1, 2 * BUYER_COUNT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUE", "NOW() > '2000-01-01'", "section < 2"})
    void candidatesOfABuyerAreFewerThanTheSeatsThatTheOthersTake(String condition) {
        executeAll(_ -> "BEGIN");
        long initialCount = countCandidates();

        executeAll(_ -> formatQuery(condition, 2));

        assertThat((countCandidates() - initialCount) / BUYER_COUNT).isLessThan(50);
    }

    @Test
    void buyersFindNoSeatOnlyWhenAllAreLocked() {
        executeAll(_ -> "BEGIN");

        assertThat(listIds(executeAll(_ -> formatQuery("id <= 701", 2)))).isEqualTo(listRange(1, 701));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%d", "@section", "(SELECT @section)", "LAST_INSERT_ID()"})
    void buyersWithDifferentConditionsGetTheirOwnSeats(String sectionFormat) {
        executeAll(index -> "SET @section = LAST_INSERT_ID(" + index % 2 + ")");
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(index ->
                formatQuery("section = " + sectionFormat.replace("%d", Integer.toString(index % 2)), 1));

        assertThat(listIds(seats)).isEqualTo(listRange(1, BUYER_COUNT));
        for (int index = 0; index < BUYER_COUNT; index++) {
            assertThat(listIds(List.of(seats.get(index))).getFirst() % 2).isEqualTo(index % 2);
        }
    }

    @Test
    void sortedReadsGetTheFirstSeatsOfTheirOrder() {
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(
                _ -> "SELECT id FROM d.seats WHERE status = 'free' ORDER BY 0 - id LIMIT 1 FOR UPDATE SKIP LOCKED");

        assertThat(listIds(seats)).isEqualTo(listRange(SEAT_COUNT - BUYER_COUNT + 1, SEAT_COUNT));
    }

    @Test
    void everyBuyerGetsTheWarningsOfItsCondition() {
        executeAll(_ -> "BEGIN");

        List<Response> seats = executeAll(_ -> formatQuery("status + 0 = 0", 1));

        assertThat(listIds(seats)).isEqualTo(listRange(1, BUYER_COUNT));
        assertThat(seats).noneMatch(response -> response.summary().equals("warnings 0"));
    }

    @Test
    void buyerFindsTheSeatsThatItHasLockedBefore() {
        executeAll(_ -> "BEGIN");
        List<Response> seats = executeAll(_ -> formatQuery("TRUE", 2));

        assertThat(executeAll(_ -> formatQuery("TRUE", 2))).isEqualTo(seats);
    }

    @Test
    void buyersWithAnEarlierSnapshotGetTheLatestSeats() {
        cluster.executeStatement(administrator, "UPDATE d.seats SET status = 'sold' WHERE id > 1000");
        executeAll(_ -> "BEGIN");
        executeAll(_ -> "SELECT * FROM d.notes");
        cluster.executeStatement(administrator, "UPDATE d.seats SET status = IF(id > 1000, 'free', 'sold')");

        assertThat(listIds(executeAll(_ -> formatQuery("TRUE", 1)))).isEqualTo(listRange(1001, 1000 + BUYER_COUNT));
    }

    /** The reads that start first hold the turns, and their condition matches no returned seat. */
    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "UPDATE d.seats SET status = 'free' WHERE id <= 20; COMMIT"})
    void buyersOnALaggingNodeFindTheSeatsThatWereReturnedBeforeTheyStarted(String returnScript) {
        String initialStatus = returnScript.equals("ROLLBACK") ? "free" : "sold";
        cluster.executeScript(administrator, """
                UPDATE d.seats SET status = '%s' WHERE id <= 20;
                BEGIN; SELECT id FROM d.seats WHERE id < 20 FOR UPDATE""".formatted(initialStatus));
        executeAll(_ -> "BEGIN");
        Runnable resumeApply = cluster.stallApply(LAGGING_NODE_ID);
        cluster.executeStatement(cluster.openConnection(0), "REPLACE INTO d.notes VALUES (1)");
        cluster.executeScript(administrator, returnScript);

        List<CompletableFuture<Response>> responses = new ArrayList<>();
        for (int index = LAGGING_NODE_ID; index < BUYER_COUNT; index += SqlCluster.MEMBER_COUNT) {
            String condition = responses.size() < 180 ? "id + 0 > 1000" : "id + 0 > 0";
            responses.add(buyers.get(index).submitStatement(formatQuery(condition, 1)));
        }
        cluster.runUntil(() -> false, Duration.ofMillis(400));
        resumeApply.run();

        assertThat(listIds(awaitAll(responses.subList(180, 200)))).isEqualTo(listRange(1, 20));
        awaitAll(responses);
    }

    @Test
    void buyersThatDisconnectWhileTheyWaitHoldUpNobody() {
        List<SimulatedConnection> leavers =
                IntStream.range(0, 300).mapToObj(_ -> cluster.openConnection(1)).toList();
        leavers.forEach(leaver -> cluster.executeStatement(leaver, "BEGIN"));
        executeAll(_ -> "BEGIN");
        List<CompletableFuture<Response>> abandoned = leavers.stream()
                .map(leaver -> leaver.submitStatement(formatQuery("@section IS NULL", 1)))
                .toList();
        cluster.runUntil(abandoned.getFirst()::isDone, Duration.ofSeconds(1));
        leavers.forEach(SimulatedConnection::disconnect);

        List<CompletableFuture<Response>> responses = submitAll(_ -> formatQuery("TRUE", 1));
        cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), Duration.ofMillis(90));

        assertThat(responses).allMatch(CompletableFuture::isDone);
        assertThat(listIds(awaitAll(responses))).hasSize(BUYER_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void buyersWaitForATableLock() {
        cluster.executeStatement(administrator, "LOCK TABLES d.seats WRITE");
        executeAll(_ -> "BEGIN");
        List<CompletableFuture<Response>> responses = submitAll(_ -> formatQuery("TRUE", 1));
        cluster.runUntil(() -> false, Duration.ofMillis(100));
        assertThat(responses).noneMatch(CompletableFuture::isDone);

        cluster.executeScript(administrator, "UPDATE d.seats SET status = 'sold' WHERE id <= 10; UNLOCK TABLES");

        assertThat(listIds(awaitAll(responses))).isEqualTo(listRange(11, 10 + BUYER_COUNT));
    }

    /** A tenth of the buyers return their seats, and one node pauses at random times. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachSeatIsSoldOnceThroughPauses(long seed) {
        var random = new Random(seed);
        List<Integer> soldIds = new ArrayList<>();
        CompletableFuture<?> sale = CompletableFuture.allOf(buyers.stream()
                .map(buyer -> buyUntilSoldOut(buyer, random, soldIds))
                .toArray(CompletableFuture[]::new));
        for (int pauseIndex = 0; pauseIndex < 4; pauseIndex++) {
            cluster.runUntil(sale::isDone, Duration.ofNanos(random.nextInt(5_000_000)));
            Runnable resume = cluster.pauseNode(random.nextInt(SqlCluster.MEMBER_COUNT));
            cluster.runUntil(sale::isDone, Duration.ofMillis(random.nextInt(250)));
            resume.run();
        }
        cluster.awaitResult(sale);

        assertThat(soldIds.stream().sorted()).isEqualTo(listRange(1, SEAT_COUNT));
    }

    private CompletableFuture<?> buyUntilSoldOut(SimulatedConnection buyer, Random random, List<Integer> soldIds) {
        return buyer.submitStatement("BEGIN")
                .thenCompose(_ -> buyer.submitStatement(formatQuery("TRUE", 1)))
                .thenCompose(seats -> {
                    assertThat(seats.errorNumber()).isZero();
                    if (seats.rows().isEmpty()) {
                        assertThat(soldIds).hasSizeGreaterThan(SEAT_COUNT - BUYER_COUNT);
                        return buyer.submitStatement("ROLLBACK").thenApply(_ -> false);
                    }
                    int seatId = listIds(List.of(seats)).getFirst();
                    boolean commits = random.nextInt(10) > 0;
                    return buyer.submitStatement("UPDATE d.seats SET status = 'sold' WHERE id = " + seatId)
                            .thenCompose(_ -> buyer.submitStatement(commits ? "COMMIT" : "ROLLBACK"))
                            .thenApply(end -> {
                                assertThat(end.errorNumber()).isZero();
                                return !commits || soldIds.add(seatId);
                            });
                })
                .thenCompose(isOpen -> isOpen
                        ? buyUntilSoldOut(buyer, random, soldIds).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(true));
    }

    private static String formatQuery(String condition, int seatCount) {
        return "SELECT id FROM d.seats WHERE status = 'free' AND " + condition + " ORDER BY id LIMIT " + seatCount
                + " FOR UPDATE SKIP LOCKED";
    }

    private long countCandidates() {
        return IntStream.range(0, SqlCluster.MEMBER_COUNT)
                .mapToLong(nodeId -> cluster.getTransactionManager(nodeId)
                        .getStatus()
                        .counters()
                        .get("skip_locked_candidates"))
                .sum();
    }

    private List<Response> executeAll(IntFunction<String> sqlByIndex) {
        return awaitAll(submitAll(sqlByIndex));
    }

    private List<CompletableFuture<Response>> submitAll(IntFunction<String> sqlByIndex) {
        return IntStream.range(0, BUYER_COUNT)
                .mapToObj(index -> buyers.get(index).submitStatement(sqlByIndex.apply(index)))
                .toList();
    }

    private List<Response> awaitAll(List<CompletableFuture<Response>> futures) {
        List<Response> responses = futures.stream().map(cluster::awaitResult).toList();
        assertThat(responses).allMatch(response -> response.errorNumber() == 0);
        return responses;
    }

    private static List<Integer> listIds(List<Response> responses) {
        return responses.stream()
                .flatMap(response -> response.listKeys().stream())
                .map(Integer::valueOf)
                .sorted()
                .toList();
    }

    private static List<Integer> listRange(int firstId, int lastId) {
        return IntStream.rangeClosed(firstId, lastId).boxed().toList();
    }
}
