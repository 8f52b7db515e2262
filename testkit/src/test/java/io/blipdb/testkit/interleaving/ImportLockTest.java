package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import locks its keys, and no others, also if they exceed half of the lock table. */
@Timeout(300)
class ImportLockTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final int DUPLICATE_KEY = 1062;

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection importer = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(importer, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT, KEY (buyer));
                CREATE TABLE item (name VARBINARY(3000) PRIMARY KEY)""");
        cluster.executeScript(other, "USE shop; SET innodb_lock_wait_timeout = 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 2000})
    void consecutiveKeysAreLockedWhileTheTableIsHalfFull(int batchSize) {
        fillHalfOfLockTable();
        cluster.executeScript(importer, "BEGIN; INSERT INTO item VALUES ('a')");
        for (int firstId = 1000; firstId < 5000; firstId += batchSize) {
            cluster.executeStatement(importer, formatInsert(IntStream.range(firstId, firstId + batchSize)));
        }
        cluster.executeStatement(other, "BEGIN");

        assertError(other, "INSERT INTO seat VALUES (4999, 0)", LOCK_WAIT_TIMEOUT);
        assertError(other, "SELECT id FROM seat WHERE id = 3001 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
        assertError(other, "INSERT INTO seat VALUES (999, 0), (5000, 0)", 0);
    }

    @ParameterizedTest
    @CsvSource({"SERIALIZABLE", "READ COMMITTED"})
    void readersSeeExactlyTheInsertedKeys(String isolationLevel) {
        cluster.executeStatement(importer, "INSERT INTO seat VALUES (300, 0)");
        cluster.executeScript(
                importer, "BEGIN; " + formatInsert(IntStream.range(0, 900).filter(id -> id % 300 != 0)));
        cluster.executeScript(other, "SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN");

        assertError(other, "SELECT buyer FROM seat WHERE id > 700 FOR UPDATE NOWAIT", Response.LOCK_NOT_AVAILABLE);
        assertError(other, "SELECT buyer FROM seat WHERE id BETWEEN 5 AND 6 FOR SHARE", LOCK_WAIT_TIMEOUT);
        assertThat(cluster.executeStatement(other, "SELECT id FROM seat FOR UPDATE SKIP LOCKED")
                        .listKeys())
                .containsExactly("300");
        assertError(other, "INSERT INTO seat VALUES (0, 0), (600, 0), (900, 0)", 0);
    }

    @ParameterizedTest
    @CsvSource({"'DO 0', 0", "'SELECT id FROM seat WHERE id = 7 FOR UPDATE', 1205"})
    void rollbackToSavepointReleasesConsecutiveKeysUnlessOneWasRead(String statement, int expectedError) {
        cluster.executeScript(
                importer,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; %s; SAVEPOINT s; %s; %s; ROLLBACK TO s"
                        .formatted(
                                formatInsert(IntStream.range(200, 400)),
                                formatInsert(IntStream.range(0, 200)),
                                statement));
        cluster.runTick();

        assertError(other, "INSERT INTO seat VALUES (7, 0)", expectedError);
        assertError(other, "INSERT INTO seat VALUES (200, 0)", LOCK_WAIT_TIMEOUT);
    }

    @Test
    void largeInsertThatHasWaitedForItsLastKeyFindsTheDuplicate() {
        cluster.executeScript(other, "BEGIN; INSERT INTO seat VALUES (10500, 0)");
        cluster.executeScript(importer, "BEGIN; INSERT INTO item VALUES ('a')");
        CompletableFuture<Response> insert = importer.submitStatement(formatInsert(IntStream.rangeClosed(0, 10_500)));
        assertThat(cluster.waitUntil(
                        () -> !cluster.getTransactionManager(0).listLockWaits(1).isEmpty()))
                .isTrue();

        cluster.executeStatement(other, "COMMIT");

        assertThat(cluster.awaitResult(insert).errorNumber()).isEqualTo(DUPLICATE_KEY);
    }

    /** The request of the insert also carries the weak locks of the update, and its node has not seen the other imports. */
    @Test
    void claimKeepsItsLocksIfOtherRequestsHalfFillTheTableFirst() {
        cluster.executeStatement(importer, formatInsert(IntStream.range(0, 300)));
        cluster.executeScript(
                importer, "BEGIN; SELECT COUNT(buyer) FROM seat FORCE INDEX (PRIMARY) WHERE id < 300 FOR UPDATE");
        Runnable resume = cluster.stallApply(0);
        fillHalfOfLockTable();
        cluster.executeStatement(importer, "UPDATE seat SET buyer = -buyer - 1 WHERE id < 300");
        CompletableFuture<Response> insert = cluster.startStatement(
                importer, formatInsert(IntStream.range(1000, 1450).map(id -> 2 * id)));
        resume.run();
        assertThat(cluster.awaitResult(insert).errorNumber()).isZero();

        assertError(other, "INSERT INTO seat VALUES (2002, 0)", LOCK_WAIT_TIMEOUT);
    }

    @Test
    void largeInsertLocksTheKeysThatFitInHalfOfTheTable() {
        cluster.executeScript(cluster.openConnection(2), "BEGIN; " + formatLongInsert(0, 1000));
        cluster.executeScript(importer, "BEGIN; " + formatLongInsert(1000, 1100));

        assertError(other, formatLongInsert(1200, 1), LOCK_WAIT_TIMEOUT);
    }

    /** The keys of 1,400 rows exceed the 4 MiB that are half of the lock table. */
    private void fillHalfOfLockTable() {
        for (int firstId = 0; firstId < 1400; firstId += 700) {
            cluster.executeScript(cluster.openConnection(2), "BEGIN; " + formatLongInsert(firstId, 700));
        }
    }

    private static String formatLongInsert(int firstId, int rowCount) {
        return IntStream.range(firstId, firstId + rowCount)
                .mapToObj(id -> "('" + Strings.padEnd(String.valueOf(id), 3000, 'x') + "')")
                .collect(joining(",", "INSERT INTO shop.item VALUES ", ""));
    }

    private static String formatInsert(IntStream ids) {
        return ids.mapToObj(id -> "(%d, %d)".formatted(id, id * 7 % 1000))
                .collect(joining(",", "INSERT INTO seat VALUES ", ""));
    }

    private void assertError(SimulatedConnection connection, String sql, int expectedError) {
        assertThat(cluster.tryStatement(connection, sql)).as(sql).isEqualTo(expectedError);
    }
}
