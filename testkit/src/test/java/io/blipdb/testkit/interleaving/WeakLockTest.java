package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks that a statement sends but does not await. The writer's node is cut off where it must miss a lock. */
@Timeout(300)
class WeakLockTest {
    private static final int WRITER_NODE_ID = 2;
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final Duration ROUND_TIME = Duration.ofMillis(5);
    private static final String INSERT = "INSERT INTO booking (event_id) VALUES (1)";
    private static final String LOCK_BOOKINGS = "SELECT id FROM booking WHERE event_id = 1 FOR UPDATE";
    private static final String LOCK_SEAT = "SELECT id FROM seat WHERE id = 1 FOR UPDATE";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection writer = cluster.openConnection(WRITER_NODE_ID);
    private final SimulatedConnection other = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(writer, """
                CREATE DATABASE shop; USE shop; SET innodb_lock_wait_timeout = 1;
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE seat (id INT PRIMARY KEY, buyer INT, KEY (buyer));
                CREATE TABLE booking (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT, price INT,
                  FOREIGN KEY (event_id) REFERENCES event (id)) AUTO_INCREMENT 1000;
                INSERT INTO event VALUES (1), (2);
                INSERT INTO seat VALUES (1, 0), (2, 0)""");
        // The node reserves ever larger ranges of ids, and needs a commit for each.
        for (int index = 0; index < 10; index++) {
            cluster.executeStatement(writer, "INSERT INTO booking (event_id) VALUES (2)");
        }
        cluster.executeScript(other, "USE shop; SET innodb_lock_wait_timeout = 1; BEGIN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ"})
    void writesWithoutAClaimNeedNoOtherNode(String level) {
        cluster.executeScript(writer, "SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN; " + LOCK_SEAT);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        for (String sql : List.of(
                "UPDATE seat SET buyer = 7 WHERE id = 1",
                INSERT,
                "UPDATE booking SET price = 3 WHERE id = LAST_INSERT_ID()",
                "DELETE FROM seat WHERE id = 1")) {
            executeAtOnce(sql);
        }
        repair.run();

        cluster.executeStatement(writer, "COMMIT");
        assertThat(listKeys("SELECT price FROM booking WHERE event_id = 1")).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOCK_BOOKINGS,
                "DELETE FROM event WHERE id = 1",
                "SELECT id FROM booking WHERE id > 1000 FOR SHARE",
                "SELECT id FROM seat WHERE buyer = 7 FOR UPDATE"
            })
    void weakLockExcludesAfterOneRound(String sql) {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT + "; UPDATE seat SET buyer = 7 WHERE id = 1; " + INSERT);
        runFor(ROUND_TIME);

        assertThat(cluster.tryStatement(other, sql)).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void insertWaitsForAHolderThatItsNodeKnows() {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT);
        cluster.executeStatement(other, LOCK_BOOKINGS);
        runFor(ROUND_TIME);

        assertThat(cluster.tryStatement(writer, INSERT)).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextClaimWaitsForAMissedHolder(boolean knowsHolder) {
        insertBesideHolder("BEGIN", knowsHolder);
        CompletableFuture<Response> claim = cluster.startStatement(writer, LOCK_SEAT);
        assertThat(claim).isNotDone();

        // The claim has not passed the insert, so there is no deadlock.
        cluster.executeScript(other, LOCK_SEAT + "; ROLLBACK");

        assertThat(cluster.awaitResult(claim).errorNumber()).isZero();
        cluster.executeStatement(writer, "COMMIT");
    }

    /** A transaction with a consistent snapshot is not replayed, so only the wait lets it commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitWaitsForAMissedHolder(boolean knowsHolder) {
        insertBesideHolder("START TRANSACTION WITH CONSISTENT SNAPSHOT", knowsHolder);
        CompletableFuture<Response> commit = cluster.startStatement(writer, "COMMIT");
        assertThat(commit).isNotDone();
        assertThat(listKeys(LOCK_BOOKINGS)).isEmpty();

        cluster.executeStatement(other, "COMMIT");

        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
        assertThat(listKeys(LOCK_BOOKINGS)).hasSize(1);
    }

    /** After error 1205 a client would repeat the COMMIT, and take its success for that of the insert. */
    @Test
    void timeoutOfTheCommitIsReportedAsARollback() {
        insertBesideHolder("BEGIN", true);

        assertThat(cluster.tryStatement(writer, "COMMIT")).isEqualTo(Response.CONFLICT);
        cluster.executeStatement(other, "COMMIT");
        assertThat(listKeys(LOCK_BOOKINGS)).isEmpty();
    }

    @Test
    void weakLockIsRequestedAgainAfterTheTimeoutOfAClaim() {
        insertBesideHolder("BEGIN", true);
        assertThat(cluster.tryStatement(writer, LOCK_SEAT)).isEqualTo(LOCK_WAIT_TIMEOUT);

        cluster.executeScript(other, "COMMIT; BEGIN");

        assertThat(cluster.tryStatement(other, LOCK_BOOKINGS)).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    /** The second request replaces the wait of the first in the lock table. */
    @Test
    void laterWeakRequestLosesNoEarlierLock() {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        cluster.executeStatement(other, LOCK_BOOKINGS);
        executeAtOnce(INSERT);
        executeAtOnce("UPDATE seat SET buyer = 7 WHERE id = 1");
        repair.run();
        runFor(Duration.ofMillis(200));

        cluster.executeScript(other, "COMMIT; BEGIN");

        assertThat(cluster.tryStatement(other, LOCK_BOOKINGS)).isEqualTo(LOCK_WAIT_TIMEOUT);
    }

    @Test
    void deadlockOfAWeakRequestFailsTheCommit() {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        cluster.executeStatement(other, LOCK_BOOKINGS);
        CompletableFuture<Response> read = other.submitStatement(LOCK_SEAT);
        executeAtOnce(INSERT);
        runFor(ROUND_TIME);
        repair.run();

        assertThat(cluster.tryStatement(writer, "COMMIT")).isEqualTo(Response.CONFLICT);
        assertThat(cluster.awaitResult(read).errorNumber()).isZero();
    }

    @Test
    void childOfAParentThatWasDeletedMeanwhileDoesNotCommit() {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        cluster.executeScript(other, "DELETE FROM event WHERE id = 1; COMMIT");
        executeAtOnce(INSERT);
        repair.run();

        assertThat(cluster.tryStatement(writer, "COMMIT")).isEqualTo(Response.CONFLICT);
        assertThat(listKeys(LOCK_BOOKINGS)).isEmpty();
    }

    /** Each result could reach a client that never commits. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT IGNORE INTO booking (event_id) VALUES (1), (3)",
                "INSERT INTO booking (event_id) SELECT id FROM event WHERE id <> 2"
            })
    void insertSeesTheLatestParentsAndSources(String sql) {
        cluster.executeScript(writer, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; " + LOCK_SEAT);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        cluster.executeScript(other, "INSERT INTO event VALUES (3); COMMIT");
        CompletableFuture<Response> insert = writer.submitStatement(sql);
        runFor(ROUND_TIME);
        repair.run();

        assertThat(cluster.awaitResult(insert).summary()).startsWith("changed 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO s"})
    void rollbackReleasesAWeakLockInFlight(String rollback) {
        cluster.executeScript(writer, """
                SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; SELECT 1 FROM seat; SAVEPOINT s""");
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        executeAtOnce(INSERT);
        CompletableFuture<Response> response = writer.submitStatement(rollback);
        runFor(ROUND_TIME);
        repair.run();
        assertThat(cluster.awaitResult(response).errorNumber()).isZero();
        runFor(Duration.ofMillis(200));

        assertThat(cluster.tryStatement(other, LOCK_BOOKINGS + " NOWAIT")).isZero();
        assertThat(cluster.tryStatement(other, "DELETE FROM event WHERE id = 1"))
                .isZero();
    }

    /** The table lock overtakes the weak request, so it has not waited for the writer. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LOCK TABLES booking READ    | SELECT id FROM seat WHERE id = 1 FOR UPDATE
            LOCK TABLES booking WRITE   | SELECT id FROM seat WHERE id = 1 FOR UPDATE
            FLUSH TABLES WITH READ LOCK | SELECT id FROM seat WHERE id = 1
            """)
    void commitWaitsForAMissedTableLock(String tableLock, String firstSql) {
        cluster.executeScript(writer, "BEGIN; " + firstSql);
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        executeAtOnce(INSERT);
        cluster.executeStatement(other, "COMMIT");
        CompletableFuture<Response> lock = cluster.submitUntilCatalogChanges(other, 1, tableLock);
        repair.run();
        assertThat(cluster.awaitResult(lock).errorNumber()).isZero();
        CompletableFuture<Response> commit = cluster.startStatement(writer, "COMMIT");
        assertThat(commit).isNotDone();
        assertThat(listKeys("SELECT id FROM booking WHERE event_id = 1 FOR SHARE"))
                .isEmpty();

        cluster.executeStatement(other, "UNLOCK TABLES");

        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
        assertThat(listKeys(LOCK_BOOKINGS)).hasSize(1);
    }

    @Test
    void evictionLeavesNoWeakLock() {
        cluster.executeScript(writer, "BEGIN; " + INSERT);
        runFor(ROUND_TIME);
        Runnable resume = cluster.pauseUntilEvicted(WRITER_NODE_ID);

        assertThat(listKeys(LOCK_BOOKINGS)).isEmpty();
        resume.run();
        assertThat(cluster.waitUntil(() -> cluster.getTransactionManager(1).isMemberInView(WRITER_NODE_ID)))
                .isTrue();
        runFor(Duration.ofSeconds(1));
        assertThat(cluster.awaitResult(writer.submitStatement("COMMIT"))).matches(Response::endsTransaction);
        assertThat(listKeys(LOCK_BOOKINGS)).isEmpty();
    }

    /** The first two requests are in flight, so the node batches the later ones. */
    @Test
    void commitDropsTheWeakRequestsThatAreStillQueued() {
        cluster.executeScript(writer, "BEGIN; " + LOCK_SEAT);
        long initialCount = countSentWeakRequests();
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        for (int index = 0; index < 5; index++) {
            executeAtOnce(INSERT);
        }
        CompletableFuture<Response> commit = writer.submitStatement("COMMIT");
        runFor(ROUND_TIME);
        repair.run();

        assertThat(cluster.awaitResult(commit).errorNumber()).isZero();
        assertThat(countSentWeakRequests() - initialCount).isEqualTo(2);
        assertThat(listKeys(LOCK_BOOKINGS)).hasSize(5);
    }

    /** With {@code knowsHolder}, the writer's node has afterwards learned that its weak request waits. */
    private void insertBesideHolder(String begin, boolean knowsHolder) {
        cluster.executeScript(writer, begin + "; SELECT 1 FROM event");
        Runnable repair = cluster.isolateNode(WRITER_NODE_ID);
        cluster.executeStatement(other, LOCK_BOOKINGS);
        executeAtOnce(INSERT);
        repair.run();
        runFor(knowsHolder ? Duration.ofMillis(200) : Duration.ZERO);
    }

    private void executeAtOnce(String sql) {
        CompletableFuture<Response> response = writer.submitStatement(sql);
        cluster.runUntil(response::isDone, ROUND_TIME);
        assertThat(response).as(sql).isCompletedWithValueMatching(result -> result.errorNumber() == 0);
    }

    private List<String> listKeys(String query) {
        return cluster.executeStatement(other, query).listKeys();
    }

    private void runFor(Duration duration) {
        cluster.runUntil(() -> false, duration);
    }

    private long countSentWeakRequests() {
        var counters = cluster.getTransactionManager(WRITER_NODE_ID).getStatus().counters();
        return counters.getOrDefault("weak_lock_requests", 0L) - counters.getOrDefault("withdrawn_lock_requests", 0L);
    }
}
