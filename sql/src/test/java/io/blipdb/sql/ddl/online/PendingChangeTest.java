package io.blipdb.sql.ddl.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves clients with single steps of a schema change. */
class PendingChangeTest {
    private final TestDatabase database = new TestDatabase();
    private final TestConnection client = database.connect();

    @BeforeEach
    void createTables() {
        // Otherwise the node would finish a paused change by itself on a slow machine.
        database.getEngine().getCatalogService().close();
        client.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)");
        client.execute("CREATE TABLE parent (id INT PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3)");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void writeThatPrecedesTheChangeCannotCommitAfterIt(String isolationLevel) {
        client.execute("SET TRANSACTION ISOLATION LEVEL " + isolationLevel + "; BEGIN; INSERT INTO t VALUES (3, 3, 0)");

        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");
        change.executeStep();

        assertThat(client.commitWithoutReplay()).isEqualTo(1213);
        assertThat(change.finishChange()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void lockOnARowCannotOutliveTheCopyOfItsTable(String isolationLevel) {
        client.execute("SET TRANSACTION ISOLATION LEVEL " + isolationLevel
                + "; BEGIN; INSERT INTO parent VALUES (4); SELECT a FROM t WHERE id = 1 FOR UPDATE");
        assertThat(database.connect().getErrorNumber("SET lock_wait_timeout = 1; ALTER TABLE t MODIFY b VARCHAR(9)"))
                .isEqualTo(1205);
        assertThat(client.getErrorNumber("COMMIT")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE t", "ALTER TABLE t MODIFY b VARCHAR(9); UPDATE t SET a = 9"})
    void repeatableReadSnapshotCannotAdvancePastTheReplacementOfATableThatItRead(String replacement) {
        client.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; SELECT a FROM t");
        database.connect().execute(replacement + "; INSERT INTO parent VALUES (4)");
        assertThat(client.getErrorNumber("SELECT id FROM parent WHERE id = 4 FOR UPDATE"))
                .isEqualTo(1213);
    }

    @Test
    void repeatableReadTransactionCommitsAfterTheCopyOfATableThatItOnlyRead() {
        client.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; SELECT a FROM t");
        database.connect().execute("ALTER TABLE t MODIFY b VARCHAR(9)");
        client.execute("INSERT INTO parent VALUES (4); COMMIT");
        assertThat(client.query("SELECT id FROM parent")).hasSize(4);
    }

    @Test
    void updateOfANumberedRowDoesNotBlockOtherWriters() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t ADD number INT AUTO_INCREMENT UNIQUE");
        client.execute("UPDATE t SET b = 1");
        client.execute("BEGIN; UPDATE t SET b = 2 WHERE id = 1");

        database.connect()
                .execute(
                        "SET innodb_lock_wait_timeout = 1; UPDATE t SET b = 3 WHERE id = 2; INSERT INTO t VALUES (3, 3, 4)");

        client.execute("COMMIT");
        assertThat(change.finishChange()).isZero();
        client.execute("INSERT INTO t (id, b) VALUES (4, 5)");
        assertThat(client.query("SELECT CONCAT(number, '/', b) FROM t ORDER BY id"))
                .containsExactly("1/2", "2/3", "3/4", "4/5");
    }

    @Test
    void cancellationCommitsAlthoughAClientWritesTheIndexDuringEveryAttempt() {
        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");
        change.transactions.executeEdit(editor -> {
            client.execute("UPDATE t SET a = a + 1");
            Table table = editor.getOriginalCatalog().getChangingTables().getFirst();
            editor.endPendingChange(table.getQualifiedName());
            editor.putTable(new Table(table.getDefinition().withPendingChange(null)));
            return table;
        });
        assertThat(client.query("SELECT * FROM performance_schema.blipdb_schema_changes"))
                .isEmpty();
    }

    @Test
    void backfillNeverFailsAWriterOfANonUniqueIndex() {
        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");
        client.execute("BEGIN; UPDATE t SET a = 7 WHERE id = 1; DELETE FROM t WHERE id = 2");

        change.executeStep();
        client.execute("COMMIT");

        assertThat(change.finishChange()).isZero();
        assertThat(client.query("SELECT id, a FROM t FORCE INDEX (i) WHERE a > 0"))
                .containsExactly("1|7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE INDEX i ON t (a)", "ALTER TABLE t MODIFY b VARCHAR(9), ADD INDEX i (a)"})
    void writesOfATemporaryTableDoNotReachTheChangingTableThatItHides(String alteration) {
        PausedChange change = new PausedChange(database, alteration);
        change.executeStep();

        database.connect()
                .execute("CREATE TEMPORARY TABLE t (id INT PRIMARY KEY, a INT, b INT);"
                        + " INSERT INTO t VALUES (1, 1, 0), (9, 9, 0); DELETE FROM t WHERE id = 1");

        assertThat(change.finishChange()).isZero();
        assertThat(client.query("SELECT id, a FROM t FORCE INDEX (i) WHERE a > 0"))
                .containsExactly("1|1", "2|2");
    }

    @Test
    void pendingForeignKeyDoesNotBindASessionWithoutChecks() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent (id)");
        change.executeStep();
        change.executeStep();
        client.execute("SET foreign_key_checks = 0");

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (9, 9, 0)")).isZero();
        assertThat(client.getErrorNumber("DELETE FROM parent")).isZero();
    }

    @Test
    void temporaryTableIsNotTheParentOfAPendingForeignKey() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent (id)");
        change.executeStep();
        change.executeStep();
        client.execute("CREATE TEMPORARY TABLE parent (id INT PRIMARY KEY); INSERT INTO parent VALUES (1), (9)");

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (9, 9, 0)")).isEqualTo(1452);
        assertThat(client.getErrorNumber("INSERT INTO t VALUES (3, 3, 0)")).isZero();
        assertThat(client.getErrorNumber("DELETE FROM parent")).isZero();
    }

    @Test
    void batchSurvivesAWriteOfAnUnindexedColumn() {
        Transaction batch = new PausedChange(database, "CREATE INDEX i ON t (a)").prepareBatch();

        client.execute("UPDATE t SET b = b + 1");

        assertThat(batch.commit()).succeedsWithin(Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE t SET a = 9 WHERE id = 1", "DELETE FROM t WHERE id = 2", "UPDATE t SET id = -id"})
    void batchAndItsRetryFailInsteadOfWritingAnOutdatedEntry(String write) {
        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");
        Transaction batch = change.prepareBatch();
        Transaction retry = change.prepareRetry();
        client.execute(write);
        assertThat(batch.commit()).failsWithin(Duration.ofMinutes(1));
        assertThat(retry.commit()).failsWithin(Duration.ofMinutes(1));
    }

    @Test
    void rowWhoseIndexedColumnKeepsChangingFailsOnlyOneBatch() {
        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");
        Transaction first = change.prepareBatch();
        client.execute("UPDATE t SET a = a + 1 WHERE id = 2");
        assertThat(first.commit()).failsWithin(Duration.ofMinutes(1));

        Transaction second = change.prepareRetry();
        client.execute("UPDATE t SET a = a + 1 WHERE id = 2");

        assertThat(second.commit()).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void deletingADuplicateKeepsTheUniqueEntryOfTheOtherRow() {
        PausedChange change = new PausedChange(database, "CREATE UNIQUE INDEX i ON t (a)");

        client.execute("INSERT INTO t VALUES (3, 1, 0); DELETE FROM t WHERE id = 1");

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (4, 1, 0)")).isEqualTo(1062);
        client.execute("INSERT IGNORE INTO t VALUES (4, 1, 0), (5, 5, 0)");
        assertThat(change.finishChange()).isZero();
        assertThat(client.query("SELECT id FROM t FORCE INDEX (i) WHERE a > 0 ORDER BY a"))
                .containsExactly("3", "2", "5");
    }

    @Test
    void duplicateOfARowThatIsNotYetIndexedFailsTheChange() {
        PausedChange change = new PausedChange(database, "CREATE UNIQUE INDEX i ON t (a)");

        client.execute("INSERT INTO t VALUES (3, 1, 0)");

        assertThat(change.finishChange()).isEqualTo(1062);
        assertThat(client.getErrorNumber("INSERT INTO t VALUES (4, 1, 0)")).isZero();
    }

    @Test
    void writersEnforceAConstraintThatIsValidatedButNotYetPublished() {
        PausedChange change = new PausedChange(
                database,
                "ALTER TABLE t ADD CHECK (b < 5), MODIFY b INT NOT NULL, ADD FOREIGN KEY (a) REFERENCES parent (id)");
        change.executeStep();
        change.executeStep();

        assertThat(client.queryRow("SELECT phase FROM performance_schema.blipdb_schema_changes"))
                .isEqualTo("PUBLISH");
        assertThat(client.getErrorNumber("UPDATE t SET b = b + 5 WHERE id = 1")).isEqualTo(3819);
        assertThat(client.getErrorNumber("UPDATE t SET b = NULL")).isEqualTo(1138);
        assertThat(client.getErrorNumber("UPDATE t SET a = 9")).isEqualTo(1452);
        assertThat(client.getErrorNumber("DELETE FROM parent WHERE id = 1")).isEqualTo(1451);
        assertThat(client.getErrorNumber("DELETE FROM parent WHERE id = 3")).isZero();
        assertThat(change.finishChange()).isZero();
    }

    @Test
    void parentDeletionThatMissedAnUnindexedChildCannotCommitAfterValidation() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent (id)");
        // The locks of an autocommit write are implicit, so the validation does not wait for them.
        var isValidated = new AtomicBoolean();
        client.setCommitListener((_, _) -> {
            if (!isValidated.getAndSet(true)) {
                change.executeStep();
                change.executeStep();
            }
        });

        assertThat(client.getErrorNumber("SET wsrep_retry_autocommit = 0; DELETE FROM parent WHERE id = 1"))
                .isEqualTo(1213);
        assertThat(isValidated).isTrue();
    }

    @Test
    void childInsertedAgainstTheOldKeyspaceOfARebuiltParentFails() {
        client.execute("ALTER TABLE t MODIFY id INT AUTO_INCREMENT, ADD FOREIGN KEY (a) REFERENCES parent (id)");
        // The DELETE does not wait for an autocommit statement, so certification alone decides.
        var commitPermit = new CompletableFuture<Boolean>();
        CompletableFuture<TestResult> insertion =
                client.executeUntilCommit("INSERT INTO t (a, b) VALUES (3, 0)", commitPermit);

        database.connect().execute("ALTER TABLE parent ADD twice INT AS (id * 2); DELETE FROM parent WHERE id = 3");
        commitPermit.complete(true);

        assertThat(TestConnection.getErrorNumber(insertion)).isEqualTo(1213);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t ADD c INT",
                "RENAME TABLE t TO u",
                "CREATE TABLE u (id INT, FOREIGN KEY (id) REFERENCES t (id))"
            })
    void ddlWaitsForAPendingChangeOnlyUntilItsTimeout(String ddl) {
        PausedChange change = new PausedChange(database, "CREATE INDEX i ON t (a)");

        assertThat(client.getErrorNumber("SET lock_wait_timeout = 1; " + ddl)).isEqualTo(1205);

        assertThat(change.finishChange()).isZero();
        assertThat(client.getErrorNumber(ddl)).isZero();
    }

    @Test
    void secondChangeWaitsForRecoveryToFinishAnAbandonedOne() {
        PausedChange abandoned = new PausedChange(database, "CREATE INDEX i ON t (a)");
        CompletableFuture<TestResult> second = client.submit("CREATE INDEX j ON t (b)");

        try (var _ = new SchemaChangeRecovery(abandoned.transactions, abandoned.loadProbe, Duration.ofMillis(100))) {
            assertThat(TestConnection.getErrorNumber(second)).isZero();
        }

        assertThat(client.query("SHOW INDEX FROM t")).hasSize(3);
        assertThat(abandoned.finishChange()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changeFromTheBackupOfAnotherClusterIsCancelled(boolean recordsCluster) {
        Long otherClusterId = recordsCluster ? database.getTransactionManager().getClusterId() + 1 : null;
        PausedChange restored = new PausedChange(database, "ALTER TABLE t MODIFY a CHAR(3), DROP b", otherClusterId);
        CompletableFuture<TestResult> next = client.submit("CREATE INDEX j ON t (a)");

        try (var _ = new SchemaChangeRecovery(restored.transactions, restored.loadProbe, Duration.ofMillis(100))) {
            assertThat(TestConnection.getErrorNumber(next)).isZero();
        }

        assertThat(client.query("SELECT * FROM t ORDER BY id")).containsExactly("1|1|0", "2|2|0");
    }

    @Test
    void changeThatAnEarlierReleaseStartsLaterIsContinued() {
        PausedChange restored = new PausedChange(database, "ALTER TABLE t MODIFY a CHAR(3)", null);

        try (var _ = new SchemaChangeRecovery(restored.transactions, restored.loadProbe, Duration.ofMillis(100))) {
            awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes", 0);
            new PausedChange(database, "ALTER TABLE t MODIFY a CHAR(3), DROP b", null);
            awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes", 0);
        }

        assertThat(client.query("SELECT * FROM t ORDER BY id")).containsExactly("1|1", "2|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD UNIQUE (a)", "MODIFY a DECIMAL(9)"})
    void batchThatMeetsALockedRowDoesNotHoldTheOthers(String action) {
        client.execute("INSERT INTO t VALUES (3, 3, 0)");
        PausedChange change = new PausedChange(database, "ALTER TABLE t " + action);
        client.execute("BEGIN; UPDATE t SET a = -3 WHERE id = 3");

        CompletableFuture<Integer> outcome =
                CompletableFuture.supplyAsync(change::finishChange, Thread::startVirtualThread);
        awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes WHERE rows_completed = 2", 1);
        database.connect().execute("UPDATE t SET a = -1 WHERE id = 1");
        client.execute("UPDATE t SET a = -2 WHERE id = 2; COMMIT");

        assertThat(outcome.join()).isZero();
        assertThat(client.query("SELECT a FROM t WHERE a < 0 ORDER BY a")).containsExactly("-3", "-2", "-1");
    }

    /** The deletion locks the mapping of the uncopied row, and the insert also its key in the copy. */
    @Test
    void batchThatWaitsForARowDoesNotDeadlockItsHolder() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t MODIFY a DECIMAL(9)");
        client.execute("BEGIN; DELETE FROM t WHERE id = 1");
        CompletableFuture<Integer> outcome =
                CompletableFuture.supplyAsync(change::finishChange, Thread::startVirtualThread);
        awaitRowCount("SELECT 1 FROM performance_schema.data_lock_waits", 1);

        assertThat(client.getErrorNumber("INSERT INTO t VALUES (1, 7, 0); COMMIT"))
                .isZero();

        assertThat(outcome.join()).isZero();
        assertThat(client.query("SELECT a FROM t ORDER BY id")).containsExactly("7", "2");
    }

    /** Otherwise it would follow the buyers of seats, who lock rows in key order, until the end of the sale. */
    @Test
    void copyThatIsStuckAtOneWriterGetsAheadOfTheNext() {
        client.execute(
                "INSERT INTO t WITH RECURSIVE ids (id) AS (SELECT 3 UNION ALL SELECT id + 1 FROM ids WHERE id < 200)"
                        + " SELECT id, id, 0 FROM ids");
        PausedChange change = new PausedChange(database, "ALTER TABLE t MODIFY a DECIMAL(9)");
        client.execute("BEGIN; UPDATE t SET b = 1 WHERE id = 1");
        CompletableFuture<Integer> outcome =
                CompletableFuture.supplyAsync(change::finishChange, Thread::startVirtualThread);
        awaitRowCount("SELECT 1 FROM performance_schema.data_lock_waits", 1);
        TestConnection nextWriter = database.connect();
        nextWriter.execute("BEGIN; UPDATE t SET b = 1 WHERE id = 100");

        client.execute("COMMIT");

        awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes WHERE phase = 'PUBLISH'", 1);
        nextWriter.execute("COMMIT");
        assertThat(outcome.join()).isZero();
        assertThat(client.queryRow("SELECT COUNT(*), SUM(a), SUM(b) FROM t")).isEqualTo("200|20100|2");
    }

    @Test
    void changeOutlivesItsConnection() {
        startLongChange().close();

        var transactions = new CatalogTransactions(
                database.getTransactionManager(),
                new CatalogCache(database.getTransactionManager(), Credential.NO_PASSWORD));
        try (var _ = new SchemaChangeRecovery(transactions, new FakeLoadProbe(), Duration.ofMillis(100))) {
            awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes", 0);
        }

        assertThat(client.queryRow("SHOW CREATE TABLE t")).contains("decimal");
    }

    @Test
    void killOfItsConnectionEndsAChange() {
        startLongChange();

        for (String id : client.query("SELECT id FROM information_schema.processlist WHERE info LIKE 'ALTER%'")) {
            client.getErrorNumber("KILL " + id);
        }

        // No other runner exists, so an abandoned change would stay.
        awaitRowCount("SELECT 1 FROM performance_schema.blipdb_schema_changes", 0);
    }

    /** Returns the connection of a change of many batches, once that is pending or complete. */
    private TestConnection startLongChange() {
        for (int bit = 1; bit <= 15; bit++) {
            client.execute("INSERT INTO t SELECT id + " + (1 << bit) + ", a, b FROM t");
        }
        TestConnection connection = database.connect();
        CompletableFuture<TestResult> _ = connection.submit("ALTER TABLE t MODIFY a DECIMAL(9)");
        awaitRowCount(
                "SELECT 1 FROM performance_schema.blipdb_schema_changes"
                        + " UNION SELECT 1 FROM information_schema.columns WHERE table_name = 't' AND data_type = 'decimal'",
                1);
        return connection;
    }

    private void awaitRowCount(String query, int expectedCount) {
        try (TestConnection observer = database.connect()) {
            for (int attempt = 0; observer.query(query).size() != expectedCount; attempt++) {
                assertThat(attempt).as("attempts of %s", query).isLessThan(6000);
                observer.execute("DO SLEEP(0.01)");
            }
        }
    }

    @Test
    void interruptedChangeLeavesTheOldDefinition() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t ADD c INT, ADD INDEX (a)");

        assertThat(change.finishChange(() -> {
                    throw new SqlException(ErrorCode.QUERY_INTERRUPTED);
                }))
                .isEqualTo(1317);

        assertThat(client.query("SELECT * FROM t ORDER BY id")).containsExactly("1|1|0", "2|2|0");
        assertThat(client.query("SELECT * FROM performance_schema.blipdb_schema_changes"))
                .isEmpty();
    }

    @Test
    void droppingTheTableCancelsItsChangeAndDeletesAllKeyspaces() {
        PausedChange change = new PausedChange(database, "ALTER TABLE t MODIFY a CHAR(3), ADD INDEX (b)");
        change.executeStep();

        client.execute("DROP TABLE t, parent");

        assertThat(change.finishChange()).isEqualTo(1317);
        try (Transaction snapshot = database.getTransactionManager().beginLocalRead()) {
            for (int id = 1; id < 2 * CatalogKeys.FIRST_USER_KEYSPACE_ID; id++) {
                try (Cursor cursor = snapshot.scan(
                        Keys.getKeyspaceStart(id), Keys.getKeyspaceEnd(id), false, ColumnMask.ALL, LockMode.PLAIN)) {
                    assertThat(cursor.next()).as("keyspace %s has entries", id).isFalse();
                }
            }
        }
    }
}
