package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales of the last units of a counter that is hot on two of three nodes. One sale of 2 of its 3 units is uncommitted. */
@Timeout(300)
class HotCounterTest {
    private static final String CHARGE_SQL = "UPDATE d.wallet SET note = CONCAT(note, 'x') WHERE id = 1";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection first = cluster.openConnection(1);
    private final SimulatedConnection second = cluster.openConnection(2);

    @BeforeEach
    void beginFirstSale() {
        cluster.executeScript(first, """
                CREATE DATABASE d;
                CREATE TABLE d.stock (id INT PRIMARY KEY, remaining INT NOT NULL,
                    status VARCHAR(9) DEFAULT 'open' INVISIBLE, version INT DEFAULT 0 INVISIBLE);
                CREATE TABLE d.wallet (id INT PRIMARY KEY, note VARCHAR(20));
                INSERT INTO d.wallet VALUES (1, '');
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

    /** The sale has made the plain reads of its transaction certified. */
    @Test
    void insertThatWasUndoneAfterASaleExcludesOnlyInserts() {
        String insert = "INSERT INTO d.stock VALUES (5, 0)";
        cluster.executeScript(first, "ROLLBACK; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN");
        cluster.executeScript(first, formatSale(1) + "; SAVEPOINT s; " + insert + "; ROLLBACK TO s");
        cluster.runLogRound();

        assertThat(cluster.tryStatement(second, "SELECT id FROM d.stock WHERE id > 2 FOR UPDATE NOWAIT"))
                .isZero();
        CompletableFuture<Response> otherInsert = cluster.startStatement(second, insert);
        assertThat(otherInsert).isNotDone();
        cluster.executeStatement(first, "COMMIT");
        assertThat(cluster.awaitResult(otherInsert).errorNumber()).isZero();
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
        for (SimulatedConnection buyer : List.of(first, second)) {
            cluster.executeScript(buyer, "SELECT id FROM d.stock WHERE id = 4 AND remaining = 0");
        }
        cluster.executeScript(reader, "INSERT INTO d.stock VALUES (4, 1)");

        List<CompletableFuture<Response>> commits =
                List.of(first.submitStatement("COMMIT"), second.submitStatement("COMMIT"));

        assertThat(commits)
                .map(commit -> cluster.awaitResult(commit).errorNumber())
                .containsOnly(0);
        assertRemaining("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE               | 1205
            0 | SELECT remaining FROM d.stock FOR SHARE                             | 1205
            0 | SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE NOWAIT        | 3572
            0 | UPDATE d.stock SET remaining = 0 WHERE id = 2 AND remaining = 3     | 1205
            1 | UPDATE d.stock SET remaining = 0 WHERE id = 2 AND remaining = 3     | 1205
            0 | UPDATE d.stock SET remaining = remaining - 2 WHERE id = 2           | 1205
            1 | UPDATE d.stock SET remaining = remaining - 2 WHERE id = 2           | 1205
            1 | INSERT INTO d.stock VALUES (2, 0) ON DUPLICATE KEY UPDATE remaining = 0 | 1205
            1 | DELETE FROM d.stock                                                 | 1205
            """)
    void statementThatCouldTakeAReservedUnitWaitsOnAnotherNode(int autocommit, String sql, int expectedError) {
        cluster.executeScript(second, "COMMIT; SET autocommit = " + autocommit);

        assertThat(cluster.awaitResult(second.submitStatement(sql)).errorNumber())
                .isEqualTo(expectedError);

        cluster.executeScript(second, "COMMIT");
        cluster.executeScript(first, "COMMIT");
        assertRemaining("1");
    }

    @Test
    void saleFromALargeStockIsReservedToo() {
        cluster.executeScript(
                first, "COMMIT; UPDATE d.stock SET remaining = 1000000 WHERE id = 2; BEGIN; " + formatSale(1));

        assertThat(cluster.awaitResult(second.submitStatement(formatSale(1_000_000)))
                        .errorNumber())
                .isEqualTo(1205);
    }

    @Test
    void autocommitSaleThatHasNotSeenAReservationDoesNotTakeItsUnit() {
        cluster.executeScript(first, "ROLLBACK; BEGIN");
        // After this commit the next sale executes on the local snapshot, without a read barrier.
        cluster.executeScript(second, "COMMIT; SET innodb_lock_wait_timeout = 50; " + formatSale(1));
        Runnable resume = cluster.stallApply(2);
        cluster.executeScript(cluster.openConnection(0), "INSERT INTO d.stock VALUES (3, 1)");
        cluster.executeScript(first, formatSale(2));
        CompletableFuture<Response> autocommitSale = cluster.startStatement(second, formatSale(1));
        resume.run();

        assertThat(cluster.awaitResult(first.submitStatement("COMMIT")).errorNumber())
                .isZero();

        assertThat(cluster.awaitResult(autocommitSale).errorNumber()).isZero();
        assertRemaining("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT remaining FROM d.stock WHERE id = 2",
                "SELECT remaining FROM d.stock WHERE id = 2 FOR SHARE",
                "SELECT remaining FROM d.stock FOR UPDATE",
                "UPDATE d.stock SET remaining = 100 WHERE id = 2 AND remaining < 0"
            })
    void salesGoOnToUseTheirCounterWhileAnotherTransactionWaitsForIt(String sql) {
        SimulatedConnection neighbor = cluster.openConnection(1);
        SimulatedConnection reader = cluster.openConnection(0);
        cluster.executeScript(neighbor, "BEGIN; " + formatSale(1));
        cluster.executeScript(reader, "BEGIN");
        CompletableFuture<Response> read =
                cluster.startStatement(reader, "SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE");

        List<CompletableFuture<Response>> commits = Stream.of(first, neighbor)
                .map(buyer -> cluster.startStatement(buyer, sql)
                        .thenCompose(response -> response.errorNumber() == 0
                                ? buyer.submitStatement("COMMIT")
                                : CompletableFuture.completedFuture(response)))
                .toList();

        assertThat(commits)
                .map(commit -> cluster.awaitResult(commit).errorNumber())
                .containsOnly(0);
        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("0");
    }

    @Test
    void holderOfASaleLocksItsCounterWhileAnotherHolderWaitsForItsOtherRow() {
        cluster.executeScript(first, "INSERT INTO d.stock VALUES (3, 1)");
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; " + formatSale(1));
        CompletableFuture<Response> read = cluster.startStatement(first, "SELECT remaining FROM d.stock WHERE id = 2");
        CompletableFuture<Response> insert = cluster.startStatement(second, "INSERT IGNORE INTO d.stock VALUES (3, 1)");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("1");
        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();
        cluster.executeScript(second, "COMMIT");
        assertRemaining("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE d.stock SET remaining = 0 WHERE id = 2",
                "UPDATE d.stock SET remaining = remaining - 1 WHERE id = 2 AND remaining >= 1",
                "DELETE FROM d.stock WHERE id = 2"
            })
    void holderThatHasPassedASaleCannotTakeItsUnit(String sql) {
        passWaitingSale();

        assertThat(cluster.awaitResult(first.submitStatement(sql)).errorNumber())
                .isEqualTo(Response.CONFLICT);

        cluster.executeScript(second, "COMMIT");
        assertRemaining("2");
    }

    @Test
    void saleThatWasPassedCommitsAfterThePassingTransaction() {
        passWaitingSale();
        CompletableFuture<Response> commit = cluster.startStatement(second, "COMMIT");
        assertThat(commit).isNotDone();

        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
        assertRemaining("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT remaining FROM d.stock WHERE id = 2",
                "SELECT remaining FROM d.stock WHERE id = 2 FOR SHARE",
                "SELECT remaining FROM d.stock FOR UPDATE",
                "UPDATE d.stock SET remaining = 100 WHERE id = 2 AND remaining < 0"
            })
    void saleThatUsesItsCounterFollowsASaleThatWaitsForTheirNextRow(String sql) {
        SimulatedConnection walletHolder = cluster.openConnection(0);
        cluster.executeScript(walletHolder, "BEGIN; " + CHARGE_SQL);
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; " + formatSale(1));

        CompletableFuture<Response> earlierCommit = startScript(second, CHARGE_SQL, "COMMIT");
        CompletableFuture<Response> laterCommit = startScript(first, sql, CHARGE_SQL, "COMMIT");
        cluster.executeScript(walletHolder, "COMMIT");

        assertSuccess(earlierCommit, laterCommit);
        assertRemaining("0");
    }

    @Test
    void saleThatHoldsTheNextRowReadsItsCounterBeforeAnEarlierReader() {
        String readSql = "SELECT remaining FROM d.stock WHERE id = 2";
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; " + formatSale(1) + "; " + CHARGE_SQL);

        CompletableFuture<Response> laterCommit = startScript(first, readSql, CHARGE_SQL, "COMMIT");
        CompletableFuture<Response> earlierCommit = startScript(second, readSql, "COMMIT");

        assertSuccess(earlierCommit, laterCommit);
        assertRemaining("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id = 2 AND status = 'open'   | status = 'closed', version = version + 1 | 1 | true
            id = 2 AND status = 'open'   | status = 'closed', version = version + 1 | 0 | true
            id = '2' AND status <> 'end' | status = 'end', remaining = remaining + 1 | 1 | true
            id = 2 AND version = 0       | version = version + 1                    | 0 | true
            id = 2 AND status = 'open'   | version = version + 1                    | 0 | false
            id = 2                       | status = 'closed', version = version + 1 | 1 | false
            """)
    void deltaWaitsOnlyForASaleWhoseConditionItChanges(
            String condition, String assignments, int autocommit, boolean expectsWait) {
        cluster.executeScript(
                first, "ROLLBACK; BEGIN; UPDATE d.stock SET remaining = remaining - 1 WHERE " + condition);
        cluster.executeScript(second, "COMMIT; SET innodb_lock_wait_timeout = 50, autocommit = " + autocommit);

        CompletableFuture<Response> change =
                startScript(second, "UPDATE d.stock SET " + assignments + " WHERE id = 2", "COMMIT");

        assertThat(!change.isDone()).as("the change waits").isEqualTo(expectsWait);
        assertSuccess(first.submitStatement("COMMIT"), change);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"})
    void saleWaitsForADeltaThatChangesItsCondition(String level) {
        cluster.executeScript(first, "UPDATE d.stock SET status = 'closed', version = version + 1 WHERE id = 2");
        cluster.executeScript(
                second,
                "ROLLBACK; SET innodb_lock_wait_timeout = 50; SET TRANSACTION ISOLATION LEVEL " + level
                        + "; BEGIN; SELECT id FROM d.wallet");

        CompletableFuture<Response> sale = startScript(second, formatSale(1) + " AND status = 'open'", "COMMIT");

        assertThat(sale).isNotDone();
        assertSuccess(first.submitStatement("COMMIT"), sale);
        assertRemaining("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            version < 100   | version = version + 1                  | version < 100   | version = version + 1
            status = 'open' | version = version + 1, status = 'open' | status = 'open' | version = version + 1, status = 'open'
            status = 'open' | version = version + 1                  | version < 100   | version = version + 1, status = 'open'
            """)
    void secondDeltasThatChangeTheConditionsOfEachOthersSalesDoNotDeadlock(
            String firstCondition, String firstChange, String secondCondition, String secondChange) {
        String changeSql = "UPDATE d.stock SET %s WHERE id = 2";
        cluster.executeScript(first, "ROLLBACK; BEGIN; " + formatSale(1) + " AND " + firstCondition);
        cluster.executeScript(
                second, "SET innodb_lock_wait_timeout = 50; " + formatSale(1) + " AND " + secondCondition);

        CompletableFuture<Response> earlierCommit = startScript(second, changeSql.formatted(secondChange), "COMMIT");
        CompletableFuture<Response> laterCommit = startScript(first, changeSql.formatted(firstChange), "COMMIT");

        assertSuccess(earlierCommit, laterCommit);
        assertRemaining("1");
        assertThat(cluster.executeScript(first, "SELECT version FROM d.stock WHERE id = 2")
                        .listKeys())
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laterSaleDoesNotPassADeltaThatChangesItsCondition(int autocommit) {
        String saleSql = formatSale(1) + " AND status = 'open'";
        cluster.executeScript(first, "ROLLBACK; BEGIN; " + saleSql);
        cluster.executeScript(second, "COMMIT; SET innodb_lock_wait_timeout = 50, autocommit = " + autocommit);
        CompletableFuture<Response> closing = startScript(
                second, "UPDATE d.stock SET status = 'closed', version = version + 1 WHERE id = 2", "COMMIT");
        checkState(cluster.waitUntil(
                () -> !cluster.getTransactionManager(0).listLockWaits(1).isEmpty()));

        CompletableFuture<Response> laterSale = startScript(cluster.openConnection(1), "BEGIN", saleSql, "COMMIT");

        assertThat(laterSale).isNotDone();
        cluster.executeStatement(first, "COMMIT");
        assertSuccess(closing, laterSale);
    }

    @Test
    void secondDeltaWaitsForASaleWhoseConditionItChanges() {
        cluster.executeScript(second, formatSale(1) + " AND status = 'open'");

        CompletableFuture<Response> closing = startScript(
                first, "UPDATE d.stock SET status = 'closed', version = version + 1 WHERE id = 2", "COMMIT");

        assertThat(closing).isNotDone();
        assertSuccess(second.submitStatement("COMMIT"), closing);
        assertRemaining("0");
    }

    @Test
    void saleThatMatchesNoRowAfterItsWaitKeepsNoIncrementLock() {
        CompletableFuture<Response> waitingSale = cluster.startStatement(second, formatSale(2));

        assertSuccess(first.submitStatement("COMMIT"), waitingSale);

        cluster.runLogRound();
        cluster.executeScript(first, "BEGIN; SELECT id FROM d.stock WHERE id = 2 FOR UPDATE NOWAIT");
    }

    /** The scan exceeds the row budget of the event loop, so the sale is executed again on a worker. */
    @Test
    void saleThatMovesToAWorkerStaysADelta() {
        cluster.executeStatement(first, "ROLLBACK");
        cluster.executeStatement(first, """
                CREATE FUNCTION d.sell(row_count INT) RETURNS INT BEGIN
                    %s;
                    RETURN (WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < row_count)
                        SELECT COUNT(*) FROM s, s AS t WHERE s.n + t.n > 0);
                END""".formatted(formatSale(1)));
        String sql = "UPDATE d.wallet SET note = d.sell(%d) WHERE id = 1";
        cluster.executeScript(second, "ROLLBACK; BEGIN; " + formatSale(1));
        // The first execution plans the statements on a worker.
        cluster.executeScript(first, "SET innodb_lock_wait_timeout = 1; BEGIN; " + sql.formatted(1) + "; ROLLBACK");

        cluster.executeScript(first, "BEGIN; " + sql.formatted(300));

        cluster.executeScript(second, "COMMIT");
        cluster.executeScript(first, "COMMIT");
        assertRemaining("1");
    }

    /** It waits as a delta. Once too few units remain for that, it is an ordinary update. */
    @Test
    void clampedSaleDoesNotPassTheBuyerWhoseUnitItWouldTake() {
        SimulatedConnection walletHolder = cluster.openConnection(0);
        SimulatedConnection buyer = cluster.openConnection(1);
        cluster.executeScript(walletHolder, "BEGIN; " + CHARGE_SQL);
        cluster.executeScript(buyer, "BEGIN; " + formatSale(1));
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50");
        CompletableFuture<Response> earlierSale = startScript(first, CHARGE_SQL, "COMMIT");
        CompletableFuture<Response> clampedSale =
                startScript(second, "UPDATE d.stock SET remaining = GREATEST(remaining - 3, 0) WHERE id = 2", "COMMIT");

        cluster.executeScript(buyer, "COMMIT");
        cluster.runUntil(clampedSale::isDone, Duration.ofMillis(100));
        cluster.executeScript(walletHolder, "COMMIT");

        assertSuccess(earlierSale, clampedSale);
        assertRemaining("0");
    }

    /** The stock stays near zero, so the guards of the sales change between their executions. */
    @Test
    void salesThatLockInOneOrderDoNotDeadlockBesideRefunds() {
        cluster.executeScript(first, "COMMIT");
        cluster.executeScript(second, "COMMIT");
        var random = new Random(1);
        List<SimulatedConnection> clients = IntStream.range(0, 12)
                .mapToObj(index -> cluster.openConnection(index % SqlCluster.MEMBER_COUNT))
                .toList();

        List<CompletableFuture<Response>> results = clients.stream()
                .map(client -> submitSalesAndRefunds(client, random, 60))
                .toList();

        assertThat(results).map(cluster::awaitResult).allMatch(response -> response.errorNumber() == 0);
    }

    /** The result is the first error, or else the last response. */
    private static CompletableFuture<Response> submitSalesAndRefunds(
            SimulatedConnection client, Random random, int transactionCount) {
        int quantity = 1 + random.nextInt(3);
        boolean isRefund = random.nextInt(4) == 0;
        String sql = isRefund
                ? "UPDATE d.stock SET remaining = remaining + " + quantity + " WHERE id = 2"
                : formatSale(quantity);
        return submitScript(client, List.of("BEGIN", sql))
                .thenCompose(response -> {
                    if (response.errorNumber() != 0) {
                        return CompletableFuture.completedFuture(response);
                    }
                    return submitScript(
                            client,
                            isRefund
                                    ? List.of("COMMIT")
                                    : response.summary().startsWith("changed 1")
                                            ? List.of(
                                                    "UPDATE d.wallet SET note = '" + transactionCount
                                                            + "' WHERE id = 1",
                                                    "COMMIT")
                                            : List.of("ROLLBACK"));
                })
                .thenCompose(response -> response.errorNumber() != 0 || transactionCount == 1
                        ? CompletableFuture.completedFuture(response)
                        : submitSalesAndRefunds(client, random, transactionCount - 1));
    }

    /** {@code second} sells the last unit and waits for another row, which lets {@code first} lock the counter. */
    private void passWaitingSale() {
        cluster.executeScript(first, "SELECT id FROM d.stock WHERE id = 3 FOR UPDATE");
        cluster.executeScript(second, formatSale(1));
        CompletableFuture<Response> wait =
                cluster.startStatement(second, "SELECT id FROM d.stock WHERE id = 3 FOR UPDATE");
        cluster.executeScript(first, "SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE");
        assertThat(cluster.awaitResult(wait).errorNumber()).isEqualTo(1205);
    }

    @Test
    void upgradeThatWaitedForAThirdBuyerPassesTheBuyerWhoAwaitsItsUnits() {
        SimulatedConnection third = cluster.openConnection(0);
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50");
        cluster.executeScript(third, "BEGIN");
        cluster.executeScript(first, "ROLLBACK; BEGIN; " + formatSale(1));
        cluster.executeScript(third, formatSale(1));
        cluster.executeScript(first, formatSale(1));
        CompletableFuture<Response> sale = cluster.startStatement(second, formatSale(2));
        CompletableFuture<Response> upgrade =
                cluster.startStatement(first, "SELECT remaining FROM d.stock WHERE id = 2 FOR UPDATE");

        cluster.executeStatement(third, "COMMIT");
        cluster.runUntil(upgrade::isDone, Duration.ofSeconds(1));

        assertThat(upgrade).as("the upgrade").isDone();
        assertThat(upgrade.join().listKeys()).containsExactly("0");
        cluster.executeStatement(first, "COMMIT");
        assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
        assertRemaining("0");
    }

    @Test
    void buyersWhoAwaitEachOthersUnitsDeadlockAtOnce() {
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50; " + formatSale(1));
        CompletableFuture<Response> earlierSale = cluster.startStatement(second, formatSale(1));
        CompletableFuture<Response> laterSale = cluster.startStatement(first, formatSale(1));

        cluster.runUntil(() -> earlierSale.isDone() && laterSale.isDone(), Duration.ofSeconds(1));

        assertThat(List.of(earlierSale, laterSale)).as("the sales").allMatch(CompletableFuture::isDone);
        assertThat(laterSale.join().errorNumber()).isEqualTo(Response.CONFLICT);
        assertThat(earlierSale.join().errorNumber()).isZero();
    }

    @Test
    void undoneSaleKeepsItsUnitAsInInnoDb() {
        cluster.executeScript(first, "SAVEPOINT s; " + formatSale(1) + "; ROLLBACK TO s");
        CompletableFuture<Response> sale = cluster.startStatement(second, formatSale(1));
        assertThat(sale).isNotDone();

        cluster.executeScript(first, "COMMIT");

        assertThat(cluster.awaitResult(sale).errorNumber()).isZero();
        cluster.executeScript(second, "COMMIT");
        assertRemaining("0");
    }

    /** As an ordinary update, the waiter would pass the other holder and be the victim for taking its unit. */
    @Test
    void saleThatHasWaitedStaysADeltaAfterItsCounterWasRead() {
        SimulatedConnection reader = cluster.openConnection(2);
        assertThat(cluster.tryStatement(second, formatSale(2))).isEqualTo(1205);
        cluster.executeScript(reader, "SET innodb_lock_wait_timeout = 1; BEGIN; " + formatSale(1));
        assertThat(cluster.tryStatement(reader, "SELECT remaining FROM d.stock WHERE id = 2"))
                .isEqualTo(1205);
        cluster.executeScript(reader, "ROLLBACK; BEGIN; INSERT INTO d.stock VALUES (3, 1)");
        var _ = cluster.startStatement(first, "SELECT id FROM d.stock WHERE id = 3 FOR UPDATE");

        assertThat(cluster.tryStatement(second, formatSale(2))).isEqualTo(1205);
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
    void saleOfAFreeUnitPassesAWaitingSaleOfAnotherTransaction() {
        cluster.executeScript(second, "SET innodb_lock_wait_timeout = 50");
        startWaitingSale(second, 3);
        SimulatedConnection buyer = cluster.openConnection(1);
        cluster.executeScript(buyer, "BEGIN");

        assertLaterSaleSucceeds(buyer);
    }

    @Test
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

    /** Returns once a statement waits for a lock, or the script has ended. */
    private CompletableFuture<Response> startScript(SimulatedConnection connection, String... statements) {
        CompletableFuture<Response> result = submitScript(connection, List.of(statements));
        cluster.runUntil(result::isDone, Duration.ofMillis(100));
        return result;
    }

    /** The result is the first error, or else the last response. */
    private static CompletableFuture<Response> submitScript(SimulatedConnection connection, List<String> statements) {
        return connection
                .submitStatement(statements.getFirst())
                .thenCompose(response -> response.errorNumber() != 0 || statements.size() == 1
                        ? CompletableFuture.completedFuture(response)
                        : submitScript(connection, statements.subList(1, statements.size())));
    }

    private void assertSuccess(CompletableFuture<Response> firstResult, CompletableFuture<Response> secondResult) {
        assertThat(List.of(firstResult, secondResult))
                .map(result -> cluster.awaitResult(result).errorNumber())
                .containsOnly(0);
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
