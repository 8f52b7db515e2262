package io.blipdb.testkit.interleaving;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.lock.LockSets;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers lock the first job of a queue whose inserts commit out of key order. */
@Timeout(300)
class QueueWorkerLockTest {
    private static final String LOCKING_READ = "SELECT id FROM job WHERE done = 0 ORDER BY id LIMIT 1 FOR UPDATE";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    @BeforeEach
    void createQueue() {
        cluster.executeScript(cluster.openConnection(0), """
                CREATE DATABASE d;
                CREATE TABLE d.job (id INT PRIMARY KEY, done INT);
                INSERT INTO d.job VALUES (5, 0), (6, 0), (8, 1), (9, 1)""");
    }

    @Test
    void workersDoNotDeadlock() {
        assertWorkersSucceed(beginTransaction(0), beginTransaction(1));
    }

    @Test
    void workersWithEarlierLocksDoNotDeadlock() {
        SimulatedConnection first = beginTransaction(0);
        SimulatedConnection second = beginTransaction(1);
        cluster.executeStatement(first, "SELECT id FROM job WHERE id = 8 FOR UPDATE");
        cluster.executeStatement(second, "SELECT id FROM job WHERE id = 9 FOR UPDATE");

        assertWorkersSucceed(first, second);
    }

    /** {@code first} gets the index range and then needs job 1. {@code second} holds job 1 and waits for that range. */
    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE-READ", "SERIALIZABLE"})
    void workersOfAnIndexedQueueDoNotDeadlock(String isolationLevel) {
        SimulatedConnection producer = cluster.openConnection(1);
        cluster.executeScript(
                producer, "TRUNCATE d.job; ALTER TABLE d.job ADD KEY (done); BEGIN; INSERT INTO d.job VALUES (1, 0)");
        SimulatedConnection laterProducer = beginTransaction(2);
        cluster.executeStatement(laterProducer, "INSERT INTO job VALUES (2, 0)");
        SimulatedConnection first = beginTransaction(0, isolationLevel);
        SimulatedConnection second = beginTransaction(1, isolationLevel);

        CompletableFuture<Response> firstRead = startRead(first);
        cluster.executeStatement(producer, "COMMIT");
        CompletableFuture<Response> secondRead = startRead(second);
        cluster.executeStatement(laterProducer, "COMMIT");

        assertReadsSucceed(first, firstRead, second, secondRead);
    }

    @Test
    void replayKeepsTheJobThatSkipLockedHasChosen() {
        SimulatedConnection first = beginTransaction(0);
        SimulatedConnection second = beginTransaction(1);
        cluster.executeStatement(first, LOCKING_READ + " SKIP LOCKED");
        assertThat(cluster.executeStatement(second, LOCKING_READ + " SKIP LOCKED")
                        .listKeys())
                .containsExactly("6");
        cluster.executeStatement(first, "ROLLBACK");
        CompletableFuture<Response> change =
                cluster.submitUntilCatalogChanges(cluster.openConnection(2), 1, "ALTER TABLE d.job ADD KEY (done)");

        assertThat(cluster.tryStatement(second, "DELETE FROM job WHERE id = 6")).isZero();
        assertThat(cluster.tryStatement(second, "COMMIT")).isZero();
        assertThat(cluster.waitInRealTime(change::isDone)).isTrue();
        assertThat(change.join().errorNumber()).isZero();
    }

    @Test
    void replayWithAHigherLimitFindsFurtherJobs() {
        SimulatedConnection administrator = cluster.openConnection(1);
        cluster.executeScript(administrator, """
                CREATE TABLE d.setting (id INT PRIMARY KEY, batch_size INT); INSERT INTO d.setting VALUES (1, 1);
                CREATE TABLE d.outcome (id INT PRIMARY KEY, job_count INT)""");
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE d.take_jobs() BEGIN
                  DECLARE size, found INT;
                  SELECT batch_size INTO size FROM setting;
                  SELECT COUNT(*) INTO found FROM (SELECT id FROM job WHERE done = 0 ORDER BY id LIMIT size FOR UPDATE SKIP LOCKED) AS j;
                  INSERT INTO outcome VALUES (1, found);
                END""");
        SimulatedConnection worker = beginTransaction(0, "SERIALIZABLE");
        cluster.executeStatement(worker, "CALL take_jobs()");
        cluster.executeStatement(administrator, "UPDATE d.setting SET batch_size = 2");

        int errorNumber = cluster.tryStatement(worker, "COMMIT");

        assertThat(errorNumber + " "
                        + cluster.executeStatement(administrator, "SELECT job_count FROM d.outcome")
                                .listKeys())
                .isIn("0 [2]", "1213 []");
    }

    /** The procedure reports nothing that depends on the queue, so its replay has the same response whatever it finds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void replayForAnotherQueueDoesNotMissItsJobs(int initialQueue) {
        SimulatedConnection administrator = cluster.openConnection(1);
        cluster.executeScript(administrator, """
                CREATE TABLE d.setting (id INT PRIMARY KEY, queue INT); INSERT INTO d.setting VALUES (1, %d);
                CREATE TABLE d.outcome (id INT PRIMARY KEY, job INT)""".formatted(initialQueue));
        cluster.executeStatement(administrator, """
                CREATE PROCEDURE d.take_job() BEGIN
                  DECLARE current_queue, job_id INT;
                  DECLARE CONTINUE HANDLER FOR NOT FOUND BEGIN END;
                  SELECT queue INTO current_queue FROM setting;
                  SELECT id INTO job_id FROM job WHERE done = current_queue ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
                  INSERT INTO outcome VALUES (1, job_id);
                END""");
        SimulatedConnection worker = beginTransaction(0, "SERIALIZABLE");
        cluster.executeStatement(worker, "CALL take_job()");
        cluster.executeStatement(administrator, "UPDATE d.setting SET queue = 1");

        int errorNumber = cluster.tryStatement(worker, "COMMIT");

        assertThat(errorNumber + " "
                        + cluster.executeStatement(administrator, "SELECT job FROM d.outcome")
                                .listKeys())
                .isIn("0 [8]", "1213 []");
    }

    @Test
    void inserterLocksTheFinishedJobOfAWaitingQueueRead() {
        SimulatedConnection holder = beginTransaction(0);
        SimulatedConnection inserter = beginTransaction(2);
        cluster.executeStatement(holder, "UPDATE job SET done = 1 WHERE id = 5");
        CompletableFuture<Response> read = startRead(beginTransaction(1));
        cluster.executeStatement(inserter, "INSERT INTO job VALUES (4, 0)");
        cluster.executeStatement(holder, "COMMIT");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));

        assertThat(cluster.executeStatement(inserter, "SELECT id FROM job WHERE id = 5 FOR UPDATE")
                        .listKeys())
                .containsExactly("5");
    }

    /** The worker gets jobs 5 and 6, and then needs jobs 4 and 6. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM job WHERE done = 0 ORDER BY id LIMIT 2 FOR UPDATE",
                "UPDATE job SET done = 1 WHERE done = 0 ORDER BY id LIMIT 2"
            })
    void workerWaitsWithoutItsHigherJob(String sql) {
        SimulatedConnection upperHolder = beginTransaction(0);
        SimulatedConnection worker = beginTransaction(1);
        SimulatedConnection lowerHolder = beginTransaction(2);
        cluster.executeStatement(upperHolder, "UPDATE job SET done = 1 WHERE id = 5");
        cluster.executeStatement(worker, "SELECT id FROM job WHERE id = 6 FOR SHARE");
        CompletableFuture<Response> response = worker.submitStatement(sql);
        cluster.runUntil(response::isDone, Duration.ofMillis(100));
        cluster.executeScript(lowerHolder, "INSERT INTO job VALUES (4, 0); COMMIT; BEGIN; " + LOCKING_READ);
        cluster.executeScript(upperHolder, "COMMIT; BEGIN");
        cluster.runUntil(response::isDone, Duration.ofMillis(100));

        assertNowaitError(lowerHolder, "UPDATE", 3572);
        assertNowaitError(lowerHolder, "SHARE", 0);
        cluster.executeStatement(lowerHolder, "COMMIT");
        assertThat(cluster.awaitResult(response).errorNumber()).isZero();
        assertNowaitError(upperHolder, "SHARE", 3572);
    }

    @Test
    void skipLockedReturnsAJobThatWasAbsentAtAnEarlierRead() {
        String query = "SELECT id FROM job WHERE id = 4 FOR UPDATE SKIP LOCKED";
        SimulatedConnection worker = beginTransaction(0);
        cluster.executeStatement(worker, query);
        cluster.executeScript(beginTransaction(1), "INSERT INTO job VALUES (4, 0); COMMIT");

        assertThat(cluster.executeStatement(worker, query).listKeys()).containsExactly("4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE-READ", "SERIALIZABLE"})
    void skipLockedSeesAJobAfterTheSnapshot(String isolationLevel) {
        String query = LOCKING_READ + " SKIP LOCKED";
        SimulatedConnection worker = beginTransaction(0, isolationLevel);
        cluster.executeStatement(worker, "SELECT done FROM job WHERE id = 9");
        cluster.executeScript(beginTransaction(1), "INSERT INTO job VALUES (4, 0); COMMIT");

        assertThat(cluster.executeStatement(worker, query).listKeys()).containsExactly("4");
        assertThat(cluster.executeStatement(beginTransaction(2), query).listKeys())
                .containsExactly("5");
    }

    @ParameterizedTest
    @CsvSource({"SELECT MIN(done) FROM job, 0, 1", "SELECT COUNT(*) FROM job, 1213, 0"})
    void skipLockedDoesNotReportAnEmptyQueueFromAnOutdatedSnapshot(
            String earlierQuery, int expectedError, int expectedRowCount) {
        SimulatedConnection worker = beginTransaction(0, "REPEATABLE-READ");
        cluster.executeStatement(worker, earlierQuery);
        cluster.executeScript(beginTransaction(1), "INSERT INTO job VALUES (4, 2); COMMIT");

        Response read =
                cluster.awaitResult(worker.submitStatement("SELECT id FROM job WHERE done = 2 FOR UPDATE SKIP LOCKED"));

        assertThat(read.errorNumber()).isEqualTo(expectedError);
        assertThat(read.listKeys()).hasSize(expectedRowCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE job SET done = 1", "SELECT SUM(done) FROM job FOR SHARE"})
    void rowsBeyondTheBlockerOfAWaitingScanAreAvailable(String scanSql) {
        SimulatedConnection holder = beginTransaction(0);
        SimulatedConnection worker = beginTransaction(2);
        cluster.executeStatement(holder, "SELECT id FROM job WHERE id = 6 FOR UPDATE");
        CompletableFuture<Response> scan = beginTransaction(1, "SERIALIZABLE").submitStatement(scanSql);
        cluster.runUntil(scan::isDone, Duration.ofMillis(100));

        assertThat(cluster.executeStatement(worker, "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
                        .listKeys())
                .containsExactly("8");
        cluster.executeScript(
                worker, "SELECT id FROM job WHERE id = 9 FOR UPDATE NOWAIT; DELETE FROM job WHERE id = 8; COMMIT");
        cluster.executeStatement(holder, "COMMIT");
        assertThat(cluster.awaitResult(scan).errorNumber()).isZero();
    }

    /** InnoDB applies the timeout of 2 s to each row, and no row is awaited for more than 1.5 s. */
    @Test
    @ExpectedFailure(issue = "passed_scan_times_out", message = "the error of the scan.*1205")
    void timeoutOfAScanAppliesToEachHolder() {
        SimulatedConnection holder = beginTransaction(0);
        SimulatedConnection scanner = beginTransaction(1, "SERIALIZABLE");
        SimulatedConnection worker = beginTransaction(2);
        cluster.executeStatement(holder, "SELECT id FROM job WHERE id = 6 FOR UPDATE");
        cluster.executeStatement(scanner, "SET innodb_lock_wait_timeout = 2");
        CompletableFuture<Response> scan = scanner.submitStatement("UPDATE job SET done = 1");
        cluster.runUntil(scan::isDone, Duration.ofMillis(1500));
        cluster.executeStatement(worker, "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
        cluster.executeStatement(holder, "COMMIT");
        cluster.runUntil(scan::isDone, Duration.ofMillis(1500));

        cluster.executeStatement(worker, "COMMIT");

        assertThat(cluster.awaitResult(scan).errorNumber())
                .as("the error of the scan")
                .isZero();
    }

    /** The query counts the entries of both ranges, with scans that are as uncertified as those of SKIP LOCKED. */
    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE-READ", "SERIALIZABLE"})
    void plainQueryWithAChoiceOfIndexesKeepsTheSnapshot(String isolationLevel) {
        String query = "SELECT MAX(done) FROM task WHERE priority BETWEEN 1 AND 70 AND batch BETWEEN 1 AND 2";
        SimulatedConnection writer = beginTransaction(1);
        cluster.executeStatement(
                writer,
                "CREATE TABLE task (id INT PRIMARY KEY, priority INT, batch INT, done INT, KEY (priority), KEY (batch))");
        cluster.executeStatement(
                writer,
                IntStream.range(0, 3000)
                        .mapToObj(id -> "(%d, %d, %d, 0)".formatted(id, id % 100, id / 30))
                        .collect(joining(", ", "INSERT INTO task VALUES ", "")));
        SimulatedConnection reader = beginTransaction(0, isolationLevel);
        cluster.executeStatement(reader, "SELECT done FROM job WHERE id = 9");
        cluster.executeStatement(writer, "UPDATE task SET done = 1 WHERE id = 61");
        cluster.executeStatement(cluster.openConnection(0), "SELECT done FROM d.task WHERE id = 61");

        assertThat(cluster.executeStatement(reader, query).listKeys()).containsExactly("0");
    }

    @Test
    void restartKeepsLocksOfEarlierStatement() {
        SimulatedConnection holder = beginTransaction(0);
        SimulatedConnection worker = beginTransaction(1);
        cluster.executeStatement(holder, "UPDATE job SET done = 1 WHERE id = 5");
        cluster.executeStatement(worker, "SELECT id FROM job WHERE id = 9 FOR UPDATE");
        CompletableFuture<Response> read = startRead(worker);
        cluster.executeStatement(holder, "COMMIT");
        cluster.awaitResult(read);

        assertThat(cluster.awaitResult(holder.submitStatement("SELECT id FROM job WHERE id = 9 FOR UPDATE NOWAIT"))
                        .errorNumber())
                .isEqualTo(3572);
    }

    @Test
    void restartKeepsLocksThatExceedOneRequest() {
        SimulatedConnection holder = beginTransaction(0);
        SimulatedConnection worker = beginTransaction(1);
        String rows = IntStream.rangeClosed(10, 10 + LockSets.MAX_LOCK_COUNT)
                .mapToObj("(%d, 0)"::formatted)
                .collect(joining(", "));
        cluster.executeScript(holder, "INSERT INTO job VALUES (4, 1), " + rows + "; COMMIT; BEGIN");
        cluster.executeStatement(holder, "UPDATE job SET done = 1 - done WHERE id IN (4, 5)");
        CompletableFuture<Response> read = worker.submitStatement("SELECT SUM(id) FROM job WHERE done = 0 FOR UPDATE");
        cluster.runUntil(read::isDone, Duration.ofSeconds(1));
        assertThat(read).isNotDone();
        cluster.executeStatement(holder, "COMMIT");
        assertThat(cluster.awaitResult(read).errorNumber()).isZero();

        assertThat(cluster.awaitResult(holder.submitStatement("SELECT id FROM job WHERE id = 6 FOR UPDATE NOWAIT"))
                        .errorNumber())
                .isEqualTo(3572);
    }

    private void assertNowaitError(SimulatedConnection connection, String lockMode, int expectedError) {
        String query = "SELECT id FROM job WHERE id = 6 FOR %s NOWAIT".formatted(lockMode);
        assertThat(cluster.awaitResult(connection.submitStatement(query)).errorNumber())
                .as(query)
                .isEqualTo(expectedError);
    }

    /** {@code first} gets job 5 and then waits for job 4. {@code second} gets job 4 once it is done, and needs job 5. */
    private void assertWorkersSucceed(SimulatedConnection first, SimulatedConnection second) {
        SimulatedConnection upperHolder = beginTransaction(2);
        SimulatedConnection lowerHolder = beginTransaction(2);
        cluster.executeStatement(upperHolder, LOCKING_READ);
        CompletableFuture<Response> firstRead = startRead(first);
        cluster.executeScript(
                lowerHolder, "INSERT INTO job VALUES (4, 0); COMMIT; BEGIN; UPDATE job SET done = 1 WHERE id = 4");
        CompletableFuture<Response> secondRead = startRead(second);
        cluster.executeStatement(upperHolder, "ROLLBACK");
        cluster.runUntil(firstRead::isDone, Duration.ofMillis(100));
        cluster.executeStatement(lowerHolder, "COMMIT");

        assertReadsSucceed(first, firstRead, second, secondRead);
    }

    /** Commits the worker whose read ends first, which unblocks the other. */
    private void assertReadsSucceed(
            SimulatedConnection first,
            CompletableFuture<Response> firstRead,
            SimulatedConnection second,
            CompletableFuture<Response> secondRead) {
        cluster.waitUntil(() -> firstRead.isDone() || secondRead.isDone());
        cluster.executeStatement(firstRead.isDone() ? first : second, "COMMIT");

        assertThat(List.of(firstRead, secondRead))
                .map(read -> cluster.awaitResult(read).errorNumber())
                .as("the errors")
                .containsOnly(0);
    }

    private SimulatedConnection beginTransaction(int nodeIndex) {
        return beginTransaction(nodeIndex, "READ-COMMITTED");
    }

    private SimulatedConnection beginTransaction(int nodeIndex, String isolationLevel) {
        SimulatedConnection connection = cluster.openConnection(nodeIndex);
        cluster.executeScript(connection, "USE d; SET transaction_isolation = '%s'; BEGIN".formatted(isolationLevel));
        return connection;
    }

    /** Returns once the read has ended or waits for a lock. */
    private CompletableFuture<Response> startRead(SimulatedConnection connection) {
        CompletableFuture<Response> response = connection.submitStatement(LOCKING_READ);
        cluster.runUntil(response::isDone, Duration.ofMillis(100));
        return response;
    }
}
