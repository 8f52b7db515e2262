package io.blipdb.sql.session;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locking reads, writes and foreign key checks act on the latest rows, whatever the transaction's snapshot. */
class CurrentReadTest {
    /** Sends rows before it has reached the last one. */
    private static final String LARGE_LOCKING_READ =
            "SELECT REPEAT('x', 10000) FROM hold FORCE INDEX (event_id) WHERE event_id >= 3 AND remaining > 0 FOR UPDATE";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection first = database.connect();
    private final TestConnection second = database.connect();

    @BeforeEach
    void createTables() {
        first.execute("""
                CREATE TABLE customer (id INT PRIMARY KEY);
                CREATE TABLE hold (id INT PRIMARY KEY, event_id INT, remaining INT NOT NULL, KEY (event_id));
                CREATE TABLE payment (id INT PRIMARY KEY, hold_id INT, event_id INT,
                  FOREIGN KEY (hold_id) REFERENCES hold (id), FOREIGN KEY (event_id) REFERENCES hold (event_id));
                INSERT INTO hold VALUES (1, 1, 0), (2, 2, 0)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE hold SET remaining = 5 WHERE id = 2 | DELETE FROM hold WHERE event_id = 2 AND remaining = 5
            UPDATE hold SET remaining = 5 WHERE id = 2 | UPDATE hold SET remaining = remaining - 1 WHERE id = 2 AND remaining >= 1
            INSERT INTO hold VALUES (7, 7, 5)          | UPDATE hold SET remaining = remaining - 1 WHERE id = 7 AND remaining >= 1
            INSERT INTO hold VALUES (7, 7, 5)          | INSERT INTO payment VALUES (1, 7, NULL)
            INSERT INTO hold VALUES (7, 7, 5)          | INSERT INTO payment VALUES (1, NULL, 7)
            """)
    void writeSeesACommitAfterItsSnapshot(String change, String write) {
        for (String level : new String[] {"SERIALIZABLE", "REPEATABLE READ"}) {
            first.execute("SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN; SELECT id FROM customer");
            second.execute(change);

            first.execute(write);

            assertThat(first.queryRow("SELECT ROW_COUNT()")).as(level).isEqualTo("1");
            first.execute("ROLLBACK; DELETE FROM hold WHERE id = 7; UPDATE hold SET remaining = 0");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void firstIncrementLocksItsKeyWithoutAMatch(int id) {
        first.execute("BEGIN; UPDATE hold SET remaining = remaining - 1 WHERE remaining >= 1 AND id = " + id);

        assertThat(second.getErrorNumber("SELECT id FROM hold WHERE id = " + id + " FOR UPDATE NOWAIT"))
                .isEqualTo(3572);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO hold VALUES (7, 7, 0)                 | event_id = 7 | 3572
            INSERT INTO hold VALUES (7, 7, 0)                 | id > 5       | 3572
            INSERT INTO hold VALUES (7, 7, 0)                 | event_id = 8 | 0
            SELECT id FROM hold WHERE event_id = 7 FOR UPDATE | event_id = 7 | 0
            """)
    void nowaitFailsForAnUncommittedRowInItsRange(String statement, String condition, int expectedError) {
        first.execute("BEGIN; " + statement);

        assertThat(second.getErrorNumber("BEGIN; SELECT id FROM hold WHERE " + condition + " FOR UPDATE NOWAIT"))
                .isEqualTo(expectedError);
    }

    @Test
    void consistentSnapshotConflictsInsteadOfMoving() {
        first.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; START TRANSACTION WITH CONSISTENT SNAPSHOT");
        second.execute("UPDATE hold SET remaining = 5 WHERE id = 2");

        assertThat(first.getErrorNumber("UPDATE hold SET remaining = 6 WHERE id = 1"))
                .isZero();
        assertThat(first.getErrorNumber("UPDATE hold SET remaining = 6 WHERE id = 2"))
                .isEqualTo(1213);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SERIALIZABLE", "REPEATABLE READ"})
    void largeLockingReadReturnsARowThatMatchesSinceTheSnapshot(String level) {
        beginBeforeNewMatch("SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN; SELECT id FROM customer");

        assertThat(first.query(LARGE_LOCKING_READ).size()).isEqualTo(1000);
    }

    @Test
    void largeLockingReadFailsIfItsSnapshotCannotMoveToANewMatch() {
        beginBeforeNewMatch("START TRANSACTION WITH CONSISTENT SNAPSHOT");

        assertThat(first.getErrorNumber(LARGE_LOCKING_READ)).isEqualTo(1213);
    }

    @Test
    void largeLockingReadKeepsASnapshotWhoseUnrelatedRowsHaveChanged() {
        insertHolds();
        first.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; BEGIN; SELECT id FROM customer");
        second.execute("INSERT INTO customer VALUES (1)");

        assertThat(first.query(LARGE_LOCKING_READ).size()).isEqualTo(999);
        assertThat(first.query("SELECT id FROM customer")).isEmpty();
    }

    @Test
    void skipLockedFailsInsteadOfSkippingFreeRowsWhenTheLockTableIsFull() {
        first.execute("CREATE TABLE job (name VARBINARY(3000) PRIMARY KEY)");
        first.execute("INSERT INTO job VALUES "
                + IntStream.range(0, 3000)
                        .mapToObj(id -> "(RPAD(" + id + ", 3000, 'x'))")
                        .collect(joining(",")));

        assertThat(first.getErrorNumber("BEGIN; SELECT COUNT(*) FROM job FOR UPDATE SKIP LOCKED"))
                .isEqualTo(1206);
        assertThat(first.query("ROLLBACK; BEGIN; SELECT 1 FROM job LIMIT 200 FOR UPDATE SKIP LOCKED"))
                .hasSize(200);
    }

    @Test
    void largeSkipLockedReadDoesNotWaitForASkippedRow() {
        first.execute("INSERT INTO customer VALUES "
                + IntStream.range(0, 11_000).mapToObj(id -> "(" + 2 * id + ")").collect(joining(",")));
        first.execute("BEGIN; SELECT id FROM customer WHERE id = 500 FOR UPDATE");
        second.execute("SET innodb_lock_wait_timeout = 1; BEGIN");

        assertThat(second.query("SELECT id FROM customer ORDER BY id LIMIT 10500, 1 FOR UPDATE SKIP LOCKED"))
                .containsExactly("21002");
    }

    private void beginBeforeNewMatch(String start) {
        insertHolds();
        first.execute(start);
        second.execute("UPDATE hold SET remaining = 1 WHERE id = 1002");
    }

    /** Of these 1,000 rows, only the last has nothing remaining. */
    private void insertHolds() {
        first.execute("INSERT INTO hold VALUES "
                + IntStream.rangeClosed(3, 1002)
                        .mapToObj(id -> "(" + id + ", 3, " + (1002 - id) + ")")
                        .collect(joining(",")));
    }
}
