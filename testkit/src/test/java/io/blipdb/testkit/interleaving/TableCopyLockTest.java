package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The row locks of a transaction that is open while ALTER TABLE copies their table. */
@Timeout(300)
class TableCopyLockTest {
    private static final String COPY_ACTION = "MODIFY price DECIMAL(10, 2)";
    private static final String LOCKING_READ = "SELECT paid FROM t WHERE id = 7 FOR UPDATE";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection holder = cluster.openConnection(0);
    private final SimulatedConnection waiter = cluster.openConnection(1);

    @BeforeEach
    void beginTransactions() {
        cluster.executeScript(holder, """
                CREATE DATABASE d;
                USE d;
                CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, paid INT, price INT);
                INSERT INTO t VALUES (7, 70, 0, 1), (8, 80, 0, 2);
                BEGIN""");
        cluster.executeScript(waiter, "USE d; SET innodb_lock_wait_timeout = 1; BEGIN");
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
    void lockExcludesAfterCopy(String holderSql, String waiterSql, int expectedError) {
        cluster.executeStatement(holder, holderSql);
        alterTable(COPY_ACTION);

        assertWaiterError(waiterSql, expectedError);
        // A failed statement must not leave a lock that admits its repetition.
        assertWaiterError(waiterSql, expectedError);

        cluster.executeStatement(holder, "ROLLBACK");
        assertWaiterError(waiterSql, 0);
    }

    @Test
    void waiterReadsCommitOfHolderAfterSeveralChanges() {
        cluster.executeStatement(holder, LOCKING_READ);
        alterTable(COPY_ACTION);
        alterTable("ADD note INT");
        alterTable("MODIFY price VARCHAR(20)");
        CompletableFuture<Response> read =
                waiter.submitStatement("SELECT paid INTO @paid FROM t WHERE id = 7 FOR UPDATE");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        assertThat(read).isNotDone();

        cluster.executeScript(holder, "UPDATE t SET paid = 8 WHERE id = 7; COMMIT");

        assertThat(cluster.awaitResult(read).errorNumber()).isZero();
        assertWaiterError("INSERT INTO t (id) VALUES (@paid)", 1062);
    }

    @Test
    void earlierWaiterReadsCommitOfHolder() {
        cluster.executeStatement(waiter, "SET innodb_lock_wait_timeout = 3600");
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> read =
                waiter.submitStatement("SELECT paid INTO @paid FROM t WHERE id = 7 FOR UPDATE");
        cluster.runUntil(read::isDone, Duration.ofMillis(100));
        alterTable(COPY_ACTION);

        cluster.executeScript(holder, "UPDATE t SET paid = 8 WHERE id = 7; COMMIT");

        assertThat(cluster.awaitResult(read).errorNumber()).isZero();
        assertThat(cluster.executeStatement(waiter, "SELECT @paid").rows())
                .isEqualTo(cluster.executeStatement(holder, "SELECT 8").rows());
    }

    @Test
    void skipLockedSkipsRowAfterCopy() {
        cluster.executeStatement(holder, LOCKING_READ);
        alterTable(COPY_ACTION);

        assertThat(cluster.executeStatement(waiter, "SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
                        .rows())
                .isEqualTo(cluster.executeStatement(waiter, "SELECT id FROM t WHERE id = 8")
                        .rows());
    }

    @Test
    void readCommittedWaitsForInsertAfterCopy() {
        cluster.executeStatement(holder, "INSERT INTO t VALUES (9, 90, 0, 3)");
        alterTable(COPY_ACTION);
        cluster.executeScript(waiter, "COMMIT; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN");

        assertWaiterError("SELECT id FROM t WHERE id > 8 FOR UPDATE", 1205);
    }

    @Test
    @ExpectedFailure(issue = "new_key_ignores_row_locks", message = "the error of the waiter")
    void lockExcludesAfterConversionOfPrimaryKey() {
        cluster.executeStatement(holder, LOCKING_READ);
        alterTable("MODIFY id VARCHAR(10)");

        assertWaiterError("SELECT paid FROM t WHERE id = '7' FOR UPDATE", 1205);
    }

    @Test
    @ExpectedFailure(issue = "converted_key_locks_other_rows", message = "the free row")
    void lockCoversNoOtherRowAfterConversionOfPrimaryKey() {
        cluster.executeScript(waiter, "INSERT INTO t VALUES (70, 700, 0, 3); COMMIT");
        cluster.executeStatement(holder, "SELECT paid FROM t WHERE id = 70 FOR UPDATE");
        alterTable("MODIFY id DECIMAL(10, 1)");

        assertThat(cluster.executeStatement(waiter, "SELECT price FROM t WHERE id = 7 FOR UPDATE SKIP LOCKED")
                        .listKeys())
                .as("the free row")
                .containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"MODIFY id VARCHAR(10)", "'DROP PRIMARY KEY, ADD PRIMARY KEY (code)'"})
    void changeOfPrimaryKeyLocksNoFreeRow(String action) {
        cluster.executeStatement(holder, LOCKING_READ);
        CompletableFuture<Response> change = startDefinition("ALTER TABLE d.t " + action);

        assertThat(cluster.executeStatement(waiter, "SELECT id FROM t WHERE code = 80 FOR UPDATE SKIP LOCKED")
                        .listKeys())
                .containsExactly("8");
        assertThat(cluster.awaitResult(change).errorNumber()).isZero();
    }

    @Test
    @ExpectedFailure(issue = "new_key_ignores_row_locks", message = "the error of the waiter")
    void insertExcludesInAddedUniqueKey() {
        cluster.executeStatement(holder, "INSERT INTO t VALUES (9, 90, 0, 3)");
        alterTable("ADD UNIQUE (price)");

        assertWaiterError("INSERT INTO t VALUES (10, 100, 0, 3)", 1205);
    }

    @Test
    void lockExcludesTransactionWithSnapshotBeforeCopy() {
        cluster.executeStatement(waiter, "SELECT paid FROM t WHERE id = 8 FOR UPDATE");
        alterTable(COPY_ACTION);
        cluster.executeStatement(holder, LOCKING_READ);

        assertWaiterError(LOCKING_READ, 1205);
    }

    @Test
    void lockTablesWaitsForRowLockAfterCopy() {
        cluster.executeStatement(holder, "UPDATE t SET paid = 1 WHERE id = 7");
        alterTable(COPY_ACTION);
        cluster.executeStatement(waiter, "SET lock_wait_timeout = 1");

        assertWaiterError("LOCK TABLES t WRITE", 1205);
    }

    @Test
    @ExpectedFailure(issue = "locks_before_copy_are_ignored", message = "the error of the waiter.*but was: 0")
    void lockExcludesAfterSeventeenCopies() {
        cluster.executeStatement(holder, LOCKING_READ);
        for (int scale = 1; scale <= 17; scale++) {
            alterTable("MODIFY price DECIMAL(30, %d)".formatted(scale));
        }

        assertWaiterError(LOCKING_READ, 1205);
    }

    @Test
    void dropWaitsForRowLockAfterCopy() {
        cluster.executeStatement(holder, LOCKING_READ);
        alterTable(COPY_ACTION);

        CompletableFuture<Response> response = startDefinition("DROP TABLE d.t");
        assertWaiterError("SELECT paid FROM t WHERE id = '7' FOR UPDATE", 1205);
        assertThat(response).isNotDone();

        cluster.executeStatement(waiter, "ROLLBACK");
        cluster.executeScript(holder, "UPDATE t SET paid = 1 WHERE id = 7; COMMIT");

        assertThat(cluster.awaitResult(response).errorNumber()).isZero();
    }

    @Test
    void writeQueuedAcrossCopyDoesNotDeadlock() {
        SimulatedConnection writer = cluster.openConnection(2);
        cluster.executeStatement(holder, LOCKING_READ);
        cluster.executeScript(writer, "INSERT INTO d.t (id) VALUES (9); SET innodb_lock_wait_timeout = 3600; BEGIN");
        CompletableFuture<Response> write = writer.submitStatement("UPDATE d.t SET paid = 1 WHERE id IN (7, 8, 9)");
        cluster.runUntil(write::isDone, Duration.ofSeconds(1));
        alterTable(COPY_ACTION);
        cluster.executeStatement(waiter, "UPDATE t SET paid = 2 WHERE id = 8");
        cluster.executeStatement(holder, "ROLLBACK");
        cluster.runUntil(write::isDone, Duration.ofSeconds(1));

        assertWaiterError("SELECT paid FROM t WHERE id = 9 FOR UPDATE", 0);
    }

    @ParameterizedTest
    @CsvSource({"'', 1205", "NOWAIT, 3572", "SKIP LOCKED, 0"})
    void lockExcludesReaderWithSnapshotBeforeCopy(String waitOption, int expectedError) {
        cluster.executeStatement(waiter, "SELECT paid FROM t WHERE id = 8");
        alterTable(COPY_ACTION);
        cluster.executeStatement(holder, LOCKING_READ);

        assertWaiterError("SELECT id INTO @id FROM t WHERE id = 7 FOR UPDATE " + waitOption, expectedError);
        assertThat(cluster.executeStatement(waiter, "SELECT @id IS NULL").listKeys())
                .containsExactly("1");
    }

    /** Returns once {@code ddl} has ended or waits for a lock. */
    private CompletableFuture<Response> startDefinition(String ddl) {
        SimulatedConnection observer = cluster.openConnection(2);
        CompletableFuture<Response> response = cluster.openConnection(2).submitStatement(ddl);
        cluster.waitUntil(() -> response.isDone()
                || !cluster.executeStatement(observer, "SELECT 1 FROM performance_schema.data_lock_waits")
                        .listKeys()
                        .isEmpty());
        return response;
    }

    private void alterTable(String action) {
        cluster.executeStatement(cluster.openConnection(2), "ALTER TABLE d.t " + action);
    }

    private void assertWaiterError(String sql, int expectedError) {
        assertThat(cluster.awaitResult(waiter.submitStatement(sql)).errorNumber())
                .as("the error of the waiter")
                .isEqualTo(expectedError);
    }
}
