package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableLockTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection holder = database.connect();
    private final TestConnection other = database.connect();

    @BeforeEach
    void createTables() {
        holder.execute("""
                CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE price (id INT); INSERT INTO parent VALUES (1);
                CREATE TABLE counter (id INT PRIMARY KEY, n INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE);
                INSERT INTO counter VALUES (1, 0)""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE counter SET n = n + 1 WHERE id = 1",
                "BEGIN; DELETE FROM counter",
                "DELETE FROM parent",
                "INSERT INTO price VALUES (1)",
                "SELECT * FROM price FOR UPDATE",
                "TRUNCATE price",
                "LOCK TABLES price WRITE",
                "SELECT * FROM counter",
                "SET autocommit = 0; SELECT * FROM counter",
                "TRUNCATE counter",
                "ALTER TABLE counter ADD INDEX (n)",
                "RENAME TABLE counter TO renamed",
                "DROP DATABASE test",
                "LOCK TABLES counter READ LOCAL",
                "LOCK TABLES counter READ /*!32311 LOCAL */",
                "LOCK TABLES counter READ",
                "LOCK TABLES counter WRITE"
            })
    void statementOfAnotherSessionTimesOutUntilHolderDisconnects(String sql) {
        holder.execute("LOCK TABLES counter WRITE, price READ");
        assertThat(other.getErrorNumber("SET lock_wait_timeout = 1; " + sql)).isEqualTo(1205);
        holder.close();
        assertThat(other.getErrorNumber("SET lock_wait_timeout = 60; " + sql)).isZero();
    }

    @Test
    void viewObeysTheLocksOfATableThatATemporaryOneHides() {
        other.execute("SET lock_wait_timeout = 1; CREATE VIEW v AS SELECT * FROM price");
        other.execute("CREATE TEMPORARY TABLE price (id INT)");
        holder.execute("LOCK TABLES price WRITE");
        assertThat(other.getErrorNumber("INSERT INTO price VALUES (1); SELECT * FROM price"))
                .isZero();
        assertThat(other.getErrorNumber("SELECT * FROM v")).isEqualTo(1205);

        holder.execute("UNLOCK TABLES");
        assertThat(other.getErrorNumber("LOCK TABLES counter READ; SELECT * FROM v"))
                .isEqualTo(1100);
        assertThat(other.getErrorNumber("LOCK TABLES v READ; SELECT * FROM v")).isZero();
    }

    @Test
    void transactionThatStartedDuringLockSeesWhatUnlockCommitted() {
        holder.execute("SET autocommit = 0; LOCK TABLES counter WRITE");
        other.execute("BEGIN; INSERT INTO price VALUES (1)");
        CompletableFuture<TestResult> update = other.submit("UPDATE counter SET n = n * 2; COMMIT");
        holder.execute("UPDATE counter SET n = 5; UNLOCK TABLES");
        assertThat(TestConnection.getErrorNumber(update)).isZero();
        assertThat(other.queryRow("SELECT n FROM counter")).isEqualTo("10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ", "WRITE"})
    void holderOfARowLockInAnotherTableWaitsToo(String mode) {
        other.execute("SET lock_wait_timeout = 1; BEGIN; SELECT * FROM parent FOR UPDATE");
        holder.execute("LOCK TABLES price " + mode);

        assertThat(other.getErrorNumber("SELECT * FROM price FOR UPDATE")).isEqualTo(1205);
        holder.execute("UNLOCK TABLES");
        assertThat(other.getErrorNumber("SELECT * FROM price FOR UPDATE; COMMIT"))
                .isZero();
    }

    @Test
    void writerOfALockedTableFailsInsteadOfWaitingWithItsRowLocks() {
        other.execute("SET lock_wait_timeout = 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        insertPricesWithImplicitLocks();
        holder.execute("LOCK TABLES price WRITE");

        assertThat(other.getErrorNumber("SELECT * FROM price")).isEqualTo(1213);
    }

    @Test
    void consistentSnapshotFromDuringALockDoesNotOverwriteTheHoldersChange() {
        holder.execute("LOCK TABLES counter WRITE, price WRITE");
        other.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
        holder.execute("UPDATE counter SET n = 5; UNLOCK TABLES");

        assertThat(other.getErrorNumber("INSERT INTO price VALUES (1)")).isZero();
        assertThat(other.getErrorNumber("UPDATE counter SET n = n * 2")).isEqualTo(1213);
    }

    @Test
    void writeFromBeforeLockCannotCommitDuringIt() {
        insertPricesWithImplicitLocks();
        holder.execute("LOCK TABLES price WRITE");
        assertThat(other.getErrorNumber("COMMIT")).isEqualTo(1213);
    }

    @Test
    void lockedReadAndWriteLoseNoConcurrentIncrement() {
        int roundCount = 30;
        for (int round = 0; round < roundCount; round++) {
            CompletableFuture<TestResult> increments =
                    other.submit("UPDATE counter SET n = n + 1 WHERE id = 1;".repeat(9));
            holder.execute(
                    "LOCK TABLES counter WRITE; SELECT n INTO @n FROM counter; UPDATE counter SET n = @n + 1; UNLOCK TABLES");
            assertThat(TestConnection.getErrorNumber(increments)).isZero();
        }
        assertThat(other.queryRow("SELECT n FROM counter")).isEqualTo(String.valueOf(10 * roundCount));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM price", "INSERT INTO price VALUES (1)", "DELETE FROM counter"})
    void holderUsesOnlyTheTablesThatItHasLocked(String sql) {
        holder.execute("CREATE TEMPORARY TABLE own (id INT); LOCK TABLES parent WRITE");

        assertThat(holder.getErrorNumber(sql)).isEqualTo(1100);
        assertThat(holder.getErrorNumber("DELETE FROM parent; SELECT * FROM own, information_schema.tables"))
                .isZero();
        assertThat(holder.getErrorNumber("UNLOCK TABLES; " + sql)).isZero();
    }

    @Test
    void readLockWaitsBehindAnEarlierWriteLock() {
        holder.execute("LOCK TABLES price READ");
        try (TestConnection writer = database.connect()) {
            CompletableFuture<TestResult> writeLock = writer.submit("LOCK TABLES price WRITE");
            // A READ lock succeeds only until the WRITE lock has reached the queue.
            int errorNumber = 0;
            for (int attempt = 0; attempt < 1000 && errorNumber == 0; attempt++) {
                errorNumber = other.getErrorNumber("SET lock_wait_timeout = 1; LOCK TABLES price READ; UNLOCK TABLES");
            }
            assertThat(errorNumber).isEqualTo(1205);

            holder.execute("UNLOCK TABLES");
            assertThat(TestConnection.getErrorNumber(writeLock)).isZero();
        }
    }

    @Test
    void readLocksAreSharedAndPermitOnlyReads() {
        holder.execute("CREATE VIEW prices AS SELECT * FROM price; LOCK TABLES prices READ");
        other.execute("SET lock_wait_timeout = 1; SELECT * FROM price FOR SHARE; LOCK TABLES price READ");

        assertThat(other.getErrorNumber("INSERT INTO price VALUES (1)")).isEqualTo(1099);
        assertThat(other.getErrorNumber("TRUNCATE price")).isEqualTo(1099);
        assertThat(other.getErrorNumber("UNLOCK TABLES; INSERT INTO price VALUES (1)"))
                .isEqualTo(1205);
        holder.execute("UNLOCK TABLES");
        assertThat(other.getErrorNumber("SET lock_wait_timeout = 60; INSERT INTO price VALUES (1)"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
    void dumpSeesOneSnapshotAndStopsNoWrites(String level) {
        holder.execute(
                "SET SESSION TRANSACTION ISOLATION LEVEL " + level + "; LOCK TABLES price READ /*!32311 LOCAL */");
        other.execute("INSERT INTO price VALUES (1)");

        assertThat(holder.query("SELECT * FROM price")).isEmpty();
        assertThat(holder.query("UNLOCK TABLES; SELECT * FROM price")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "START TRANSACTION READ ONLY",
                "BEGIN; SELECT * FROM price",
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; START TRANSACTION READ ONLY",
                "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; SELECT * FROM price"
            })
    void readerInATransactionNeverSeesAnIntermediateState(String start) {
        holder.execute("LOCK TABLES counter WRITE; UPDATE counter SET n = 1");
        other.execute(start);
        CompletableFuture<TestResult> read = other.submit("SELECT n FROM counter");
        database.awaitSessionState("waiting for row lock");
        holder.execute("UPDATE counter SET n = 2; UNLOCK TABLES");

        assertThat(read.join().rows()).containsExactly(List.of("2"));
    }

    @Test
    void readerFromBeforeLockWaitsAndKeepsItsSnapshot() {
        other.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; START TRANSACTION WITH CONSISTENT SNAPSHOT");
        holder.execute("LOCK TABLES counter WRITE; UPDATE counter SET n = 1");
        CompletableFuture<TestResult> read = other.submit("SELECT n FROM counter");
        database.awaitSessionState("waiting for row lock");
        holder.execute("UNLOCK TABLES");

        assertThat(read.join().rows()).containsExactly(List.of("0"));
    }

    @Test
    void holderChangesTheDefinitionOfItsTable() {
        assertThat(holder.getErrorNumber(
                        "LOCK TABLES price WRITE; ALTER TABLE price ADD INDEX (id); TRUNCATE price; DROP TABLE price"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO price VALUES (1)", "CREATE TABLE t (id INT)", "CREATE USER app"})
    void globalReadLockOutlastsBeginAndStopsEveryChange(String sql) {
        holder.execute("FLUSH TABLES WITH READ LOCK; BEGIN; COMMIT");
        assertThat(holder.getErrorNumber(sql)).isEqualTo(1223);
        assertThat(other.queryRow("SELECT n FROM counter")).isEqualTo("0");
        assertThat(other.getErrorNumber("SET lock_wait_timeout = 1; " + sql)).isEqualTo(1205);

        holder.execute("UNLOCK TABLES");
        assertThat(other.getErrorNumber("SET lock_wait_timeout = 60; " + sql)).isZero();
    }

    @Test
    void writeFromBeforeGlobalReadLockCannotCommitDuringIt() {
        insertPricesWithImplicitLocks();
        holder.execute("FLUSH TABLES WITH READ LOCK");
        assertThat(other.commitWithoutReplay()).isEqualTo(1213);
    }

    @ParameterizedTest
    @CsvSource({"SHARED, DELETE FROM price LIMIT 1", "EXCLUSIVE, SELECT * FROM price LIMIT 1"})
    void statementThatALockClauseExcludesWaitsForTheChange(String level, String sql) {
        holder.execute("INSERT INTO price VALUES (1);" + "INSERT INTO price SELECT id FROM price;".repeat(15));
        CompletableFuture<TestResult> change = holder.submit("ALTER TABLE price ADD KEY (id), LOCK = " + level);
        String progressQuery = "SELECT 1 FROM performance_schema.blipdb_schema_changes WHERE rows_completed > 0";
        while (!change.isDone() && other.query(progressQuery).isEmpty()) {
            Thread.onSpinWait();
        }

        other.execute(sql);
        assertThat(other.query("SHOW INDEX FROM price")).hasSize(1);
        assertThat(TestConnection.getErrorNumber(change)).isZero();
    }

    @Test
    void lockWaitsForAnInsertIntoATableWithoutKey() {
        other.execute("BEGIN; INSERT INTO price VALUES (1); SELECT * FROM parent FOR UPDATE");

        assertThat(holder.getErrorNumber("SET lock_wait_timeout = 1; LOCK TABLES price WRITE"))
                .isEqualTo(1205);
        assertThat(other.getErrorNumber("COMMIT")).isZero();
    }

    /** Begins a transaction of {@code other} whose locks no table lock waits for, since the lock table was half full. */
    private void insertPricesWithImplicitLocks() {
        holder.execute("ALTER TABLE price ADD KEY (id); CREATE TABLE item (name VARBINARY(3000) PRIMARY KEY); BEGIN");
        holder.execute(IntStream.range(0, 1500)
                .mapToObj(id -> "(RPAD(" + id + ", 3000, 'x'))")
                .collect(joining(",", "INSERT INTO item VALUES ", "")));
        other.execute("BEGIN; INSERT INTO price VALUES (0)" + ", (0)".repeat(98));
        holder.execute("ROLLBACK");
    }
}
