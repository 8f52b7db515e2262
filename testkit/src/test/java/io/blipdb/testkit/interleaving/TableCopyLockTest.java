package io.blipdb.testkit.interleaving;

import static com.google.common.base.Preconditions.checkState;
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

/** ALTER TABLE that changes the keys of a table while transactions hold locks in it. */
@Timeout(300)
class TableCopyLockTest {
    private static final String COPY_ACTION = "MODIFY price DECIMAL(10, 2)";
    private static final String LOCKING_READ = "SELECT paid FROM t WHERE id = 7 FOR UPDATE";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection waiter = cluster.openConnection(1);
    private final SimulatedConnection changer = cluster.openConnection(2);

    /** The timeout of the waiter, in virtual time, also checks that an attempt to publish delays it for less than 1 s. */
    @BeforeEach
    void beginTransactions() {
        cluster.executeScript(holder, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, paid INT, price INT);
                INSERT INTO t VALUES (7, 70, 0, 1), (8, 80, 0, 2);
                BEGIN""");
        cluster.executeScript(waiter, "USE d; SET innodb_lock_wait_timeout = 1; BEGIN");
        cluster.executeStatement(changer, "USE d");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT paid FROM t WHERE id = 7 FOR UPDATE | SELECT paid FROM t WHERE code = 70 FOR UPDATE     | 1205
            SELECT paid FROM t WHERE id = 7 FOR UPDATE | SELECT paid FROM t WHERE id = 7 FOR UPDATE NOWAIT | 3572
            SELECT paid FROM t WHERE id = 7 FOR UPDATE | SELECT paid FROM t FOR SHARE NOWAIT               | 3572
            SELECT paid FROM t WHERE id = 7 FOR UPDATE | UPDATE t SET paid = 1 WHERE id = 8                | 0
            SELECT paid FROM t WHERE id = 7 FOR SHARE  | SELECT paid FROM t WHERE id = 7 FOR SHARE         | 0
            SELECT paid FROM t WHERE id = 7 FOR SHARE  | DELETE FROM t WHERE id = 7                        | 1205
            SELECT paid FROM t WHERE id > 7 FOR UPDATE | INSERT INTO t VALUES (9, 90, 0, 3)                | 1205
            SELECT paid FROM t WHERE id > 7 FOR UPDATE | SELECT paid FROM t FOR UPDATE NOWAIT              | 3572
            INSERT INTO t VALUES (9, 90, 0, 3)         | INSERT INTO t VALUES (10, 90, 0, 4)               | 1205
            UPDATE t SET paid = 1 WHERE id = 7         | UPDATE t SET paid = 2 WHERE id = 7                | 1205
            """)
    void lockExcludesDuringCopy(String holderSql, String waiterSql, int expectedError) {
        cluster.executeStatement(holder, holderSql);
        CompletableFuture<Response> change = startChange(COPY_ACTION);

        assertWaiterError(waiterSql, expectedError);
        // A failed statement must not leave a lock that admits its repetition.
        assertWaiterError(waiterSql, expectedError);

        cluster.executeStatement(waiter, "ROLLBACK");
        finishChange(change, "ROLLBACK");
        assertWaiterError(waiterSql, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MODIFY id VARCHAR(10)                     | SELECT 1 FROM t WHERE id = 7 FOR UPDATE    | SELECT 1 FROM t WHERE id = '7' FOR UPDATE
            DROP PRIMARY KEY, ADD PRIMARY KEY (code)  | SELECT 1 FROM t WHERE id = 7 FOR UPDATE    | DELETE FROM t WHERE code = 70
            DROP INDEX code                           | SELECT 1 FROM t WHERE code = 90 FOR UPDATE | INSERT INTO t VALUES (9, 90, 0, 3)
            MODIFY code DECIMAL(10)                   | SELECT 1 FROM t WHERE code = 90 FOR UPDATE | INSERT INTO t VALUES (9, 90, 0, 3)
            ADD INDEX (price)                         | INSERT INTO t VALUES (9, 90, 0, 3)         | SELECT 1 FROM t WHERE price = 3 FOR UPDATE
            """)
    void changeOfAKeyWaitsForTheHolder(String action, String holderSql, String waiterSql) {
        cluster.executeStatement(holder, holderSql);
        CompletableFuture<Response> change = startChange(action);

        assertWaiterError(waiterSql, 1205);

        cluster.executeStatement(waiter, "ROLLBACK");
        finishChange(change, "COMMIT");
    }

    @Test
    void addedUniqueKeyCoversAnOpenInsert() {
        cluster.executeStatement(holder, "INSERT INTO t VALUES (9, 90, 0, 3)");

        finishChange(startChange("ADD UNIQUE (price)"), "COMMIT");

        assertWaiterError("INSERT INTO t VALUES (10, 100, 0, 3)", 1062);
    }

    @Test
    void copyOfAParentWaitsForAnOpenChild() {
        cluster.executeScript(holder, """
                CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id));
                BEGIN;
                INSERT INTO child VALUES (7)""");
        CompletableFuture<Response> change = startChange(COPY_ACTION);

        assertWaiterError(LOCKING_READ, 1205);

        cluster.executeStatement(waiter, "ROLLBACK");
        finishChange(change, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COPY_ACTION,
                "MODIFY id DECIMAL(10, 1)",
                "DROP PRIMARY KEY, ADD PRIMARY KEY (code)",
                "DROP INDEX code"
            })
    void waitingChangeHidesNoFreeRow(String action) {
        SimulatedConnection reader = cluster.openConnection(0);
        cluster.executeScript(waiter, "INSERT INTO t VALUES (70, 700, 0, 3); COMMIT; BEGIN");
        cluster.executeStatement(holder, "SELECT paid FROM t WHERE id = 70 FOR UPDATE");
        CompletableFuture<Response> change = startChange(action);

        var nowaitRead = reader.submitStatement("SELECT id FROM d.t WHERE id = 8 FOR SHARE NOWAIT");

        assertThat(queryValues(waiter, "SELECT id FROM t ORDER BY id FOR SHARE SKIP LOCKED"))
                .containsExactly("7", "8");
        assertThat(cluster.awaitResult(nowaitRead).listKeys()).containsExactly("8");
        cluster.executeStatement(waiter, "ROLLBACK");
        finishChange(change, "COMMIT");
    }

    @Test
    void skipLockedThatWaitsForThePublicationLocksInTheCopy() {
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);
        var read = waiter.submitStatement("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED");
        waitForLockWaiters(2);

        finishChange(change, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("7", "8");
        assertThat(queryValues(holder, "SELECT id FROM t FOR UPDATE SKIP LOCKED"))
                .isEmpty();
    }

    @Test
    void holderLocksARowForWhichAnotherWaitsBehindTheChange() {
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);
        var write = waiter.submitStatement("UPDATE t SET paid = 1 WHERE id = 8");
        waitForLockWaiters(2);

        assertThat(queryValues(holder, "SELECT id FROM t WHERE id = 8 FOR UPDATE SKIP LOCKED"))
                .containsExactly("8");

        finishChange(change, "COMMIT");
        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
    }

    @Test
    void waiterReadsCommitOfHolder() {
        cluster.executeStatement(waiter, "SET innodb_lock_wait_timeout = 3600");
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);
        CompletableFuture<Response> read = waiter.submitStatement(LOCKING_READ);
        waitForLockWaiters(2);

        finishChange(change, "UPDATE t SET paid = 8 WHERE id = 7; COMMIT");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("8");
    }

    @Test
    void writeQueuedAcrossCopyDoesNotDeadlock() {
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);
        var write = waiter.submitStatement("UPDATE t SET paid = 1 WHERE id IN (7, 8)");
        waitForLockWaiters(2);

        finishChange(change, "ROLLBACK");

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        assertThat(queryValues(holder, "SELECT id FROM t FOR UPDATE SKIP LOCKED"))
                .isEmpty();
    }

    /** The waiter is queued behind the change, which waits for the holder, which then waits for the waiter. */
    @Test
    void cycleThroughTheChangeFailsNoTransaction() {
        cluster.executeScript(waiter, "CREATE TABLE other (id INT PRIMARY KEY); BEGIN; INSERT INTO other VALUES (1)");
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);
        var write = waiter.submitStatement("UPDATE t SET paid = 1 WHERE id = 8");
        waitForLockWaiters(2);

        var read = holder.submitStatement("SELECT id FROM other WHERE id = 1 FOR UPDATE");

        assertThat(cluster.awaitResult(write).errorNumber()).isZero();
        cluster.executeStatement(waiter, "COMMIT");
        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("1");
        finishChange(change, "COMMIT");
    }

    @ParameterizedTest
    @CsvSource({"'', 1205", "NOWAIT, 3572", "SKIP LOCKED, 0"})
    void lockExcludesReaderWithSnapshotBeforeCopy(String waitOption, int expectedError) {
        cluster.executeStatement(waiter, "SELECT paid FROM t WHERE id = 8");
        cluster.executeStatement(changer, "ALTER TABLE t " + COPY_ACTION);
        cluster.executeStatement(holder, LOCKING_READ);

        assertWaiterError("SELECT id INTO @id FROM t WHERE id = 7 FOR UPDATE " + waitOption, expectedError);
        assertThat(queryValues(waiter, "SELECT @id IS NULL")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COPY_ACTION,
                "DROP INDEX code",
                COPY_ACTION + ", LOCK = SHARED",
                COPY_ACTION + ", LOCK = EXCLUSIVE"
            })
    void changeTimesOutAndLeavesTheTableUnchanged(String action) {
        Response definition = cluster.executeStatement(changer, "SHOW CREATE TABLE t");
        cluster.executeStatement(holder, LOCKING_READ);
        cluster.executeStatement(changer, "SET lock_wait_timeout = 1");

        assertThat(cluster.awaitResult(startChange(action)).errorNumber()).isEqualTo(1205);

        assertThat(listPendingChanges()).isEmpty();
        assertThat(cluster.executeStatement(changer, "SHOW CREATE TABLE t").rows())
                .isEqualTo(definition.rows());
        cluster.executeScript(holder, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");
    }

    @Test
    void killCancelsAWaitingChange() {
        String connectionId = queryValues(changer, "SELECT CONNECTION_ID()").getFirst();
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION);

        cluster.executeStatement(holder, "KILL QUERY " + connectionId);

        assertThat(cluster.awaitResult(change).errorNumber()).isEqualTo(1317);
        assertThat(listPendingChanges()).isEmpty();
    }

    @Test
    void changeUnderLockTablesFollowsTheHolderOfAnIndexGap() {
        cluster.executeStatement(holder, "SELECT 1 FROM t WHERE code = 90 FOR UPDATE");
        CompletableFuture<Response> locking = changer.submitStatement("LOCK TABLES t WRITE");
        waitForLockWaiters(1);
        cluster.executeStatement(waiter, "SET innodb_lock_wait_timeout = 3600");
        var read = waiter.submitStatement("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED");
        waitForLockWaiters(2);
        finishChange(locking, "COMMIT");

        cluster.executeScript(changer, "ALTER TABLE t " + COPY_ACTION + ", DROP INDEX code; UNLOCK TABLES");

        assertThat(cluster.awaitResult(read).listKeys()).containsExactly("7", "8");
    }

    @Test
    void nodeThatContinuesTheChangeWaitsForTheHolder() {
        cluster.executeScript(waiter, "COMMIT; SET innodb_lock_wait_timeout = 3");
        cluster.executeStatement(holder, LOCKING_READ);
        var _ = startChange("MODIFY id VARCHAR(10)");
        Runnable resume = cluster.pauseUntilEvicted(2);

        checkState(cluster.waitInRealTime(() -> countLockWaiters() > 0));
        assertWaiterError("UPDATE t SET paid = 2 WHERE id = '7'", 1205);
        assertThat(listPendingChanges()).containsExactly("t");

        cluster.executeScript(holder, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");
        checkState(cluster.waitInRealTime(() -> listPendingChanges().isEmpty()));
        assertThat(queryValues(
                        waiter,
                        "SELECT data_type FROM information_schema.columns"
                                + " WHERE table_name = 't' AND column_name = 'id'"))
                .containsExactly("varchar");
        resume.run();
    }

    @Test
    void pausedNodeOfTheChangeDelaysNoWriterAndPublishesNothingUnderALock() {
        cluster.executeStatement(holder, LOCKING_READ);
        var _ = startChange(COPY_ACTION);
        Runnable resume = cluster.pauseNode(2);
        cluster.executeStatement(holder, "ROLLBACK");

        assertWaiterError(LOCKING_READ, 0);
        resume.run();
        cluster.runUntil(() -> false, Duration.ofMillis(200));

        assertThat(listPendingChanges()).containsExactly("t");
        cluster.executeScript(waiter, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");
    }

    @Test
    void renameWaitsForALockOnItsNewName() {
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startChange(COPY_ACTION + ", RENAME TO archive");
        cluster.executeScript(waiter, """
                CREATE TABLE archive (id INT);
                CREATE TABLE other (id INT);
                LOCK TABLES archive WRITE, other WRITE;
                DROP TABLE archive""");
        cluster.executeStatement(holder, "COMMIT");

        cluster.runInRealTime(change::isDone, Duration.ofSeconds(1));
        assertThat(change).as("the rename to a locked name").isNotDone();

        cluster.executeStatement(waiter, "UNLOCK TABLES");
        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
    }

    /** Returns during the first attempt to lock the table. */
    private CompletableFuture<Response> startChange(String action) {
        CompletableFuture<Response> change = changer.submitStatement("ALTER TABLE t " + action);
        checkState(cluster.waitUntil(() -> change.isDone() || countLockWaiters() > 0));
        return change;
    }

    private void finishChange(CompletableFuture<Response> change, String holderScript) {
        assertThat(change).as("the change before the end of the holder").isNotDone();
        cluster.executeScript(holder, holderScript);
        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
    }

    private void waitForLockWaiters(int waiterCount) {
        checkState(cluster.waitUntil(() -> countLockWaiters() >= waiterCount));
    }

    private int countLockWaiters() {
        return cluster.getTransactionManager(1).listLockWaits(Integer.MAX_VALUE).size();
    }

    private List<String> listPendingChanges() {
        return queryValues(
                cluster.openConnection(0), "SELECT table_name FROM performance_schema.blipdb_schema_changes");
    }

    private List<String> queryValues(SimulatedConnection connection, String sql) {
        return cluster.executeStatement(connection, sql).listKeys();
    }

    private void assertWaiterError(String sql, int expectedError) {
        assertThat(cluster.awaitResult(waiter.submitStatement(sql)).errorNumber())
                .as("the error of the waiter")
                .isEqualTo(expectedError);
    }
}
