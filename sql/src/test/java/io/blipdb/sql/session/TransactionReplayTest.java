package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionReplayTest {
    /** Scans the whole realm, and returns nothing. */
    private static final String FIND_MEMBER = "SELECT id FROM member WHERE realm = 1 AND email = 'absent'";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection first = database.connect();
    private final TestConnection second = database.connect();

    TransactionReplayTest() {
        first.execute("""
                CREATE TABLE member (id INT AUTO_INCREMENT PRIMARY KEY, realm INT, email VARCHAR(40), KEY (realm));
                CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, body LONGTEXT);
                CREATE TABLE item (id INT PRIMARY KEY, amount INT, label VARCHAR(10));
                INSERT INTO item VALUES (1, 10, '1'), (2, 20, '2')""");
    }

    @ParameterizedTest
    @CsvSource({
        "BEGIN, COMMIT",
        "BEGIN, BEGIN",
        "BEGIN, COMMIT AND CHAIN",
        "BEGIN, CREATE TABLE other (id INT)",
        "BEGIN; COMMIT AND CHAIN, COMMIT",
        "SET autocommit = 0, COMMIT",
        "SET autocommit = 0, SET autocommit = 1"
    })
    void rowThatWasScannedButNotReturnedCausesNoError(String start, String end) {
        first.execute(start + "; " + FIND_MEMBER + "; INSERT INTO member (realm, email) VALUES (1, 'first')");
        addMember();
        first.execute(end);

        assertThat(second.query("SELECT email FROM member")).containsExactly("first", "second");
        assertThat(getReplayCount()).isOne();
    }

    @Test
    void queryWhoseResultWasOutdatedTakesAnUpdateLockOnceItsTransactionsHaveWrittenWhatItRead() {
        String findOldest = "BEGIN; SELECT id FROM item ORDER BY id LIMIT 1";
        first.execute("INSERT INTO item (id) VALUES (3), (4), (5), (6)");
        first.execute(findOldest);
        second.execute("DELETE FROM item WHERE id = 1");
        assertThat(first.getErrorNumber("DELETE FROM item WHERE id = 1")).isEqualTo(1213);
        for (int id = 2; id <= 3; id++) {
            first.execute(findOldest + "; DELETE FROM item WHERE id = " + id + "; COMMIT");
        }

        first.execute(findOldest + "; DELETE FROM item WHERE id = 4");
        CompletableFuture<TestResult> oldest = second.submit(findOldest);
        database.awaitSessionState("waiting for row lock");
        first.execute("COMMIT");

        assertThat(oldest.join().rows()).containsExactly(List.of("5"));
    }

    @Test
    void replayRepeatsTheRowCountThatAPingHasCleared() {
        first.execute("BEGIN; " + FIND_MEMBER + "; UPDATE item SET amount = 0");
        var _ = first.callSession(session -> {
            session.clearRowCount();
            return true;
        });
        first.execute("INSERT INTO note (body) VALUES (ROW_COUNT())");
        addMember();
        first.execute("COMMIT");

        assertThat(second.query("SELECT body FROM note")).containsExactly("0");
        assertThat(getReplayCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CALL count_changes()
            DO call_count_changes()
            """)
    void programComputesEachRowCountAgainInAReplay(String statement) {
        first.execute("""
                CREATE PROCEDURE count_changes() BEGIN
                  UPDATE item SET amount = 0 WHERE id = 1;
                  INSERT INTO note (body) VALUES (ROW_COUNT());
                  UPDATE item SET amount = 0 WHERE id = 9;
                  INSERT INTO note (body) VALUES (ROW_COUNT());
                  UPDATE item SET amount = 1 WHERE id = 2 AND EXISTS (TABLE member);
                  INSERT INTO note (body) VALUES (ROW_COUNT());
                END;
                CREATE FUNCTION call_count_changes() RETURNS INT BEGIN CALL count_changes(); RETURN 0; END""");
        first.execute("BEGIN; " + statement);
        assertThat(first.query("SELECT body FROM note ORDER BY id LIMIT 2")).containsExactly("1", "0");
        addMember();
        first.execute("COMMIT");

        assertThat(second.query("SELECT body FROM note ORDER BY id")).containsExactly("1", "0", "1");
    }

    @Test
    void failedSnapshotAdvanceReplaysAndContinuesTheStatement() {
        first.execute("BEGIN; SELECT amount > 0 FROM item WHERE id = 1");
        second.execute("UPDATE item SET amount = amount + 1");

        assertThat(first.queryRow("SELECT amount FROM item WHERE id = 2 FOR UPDATE"))
                .isEqualTo("21");
        assertThat(getReplayCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT amount FROM item WHERE id = 1               | UPDATE item SET amount = 11 WHERE id = 1
            SELECT id FROM item WHERE amount > 100             | INSERT INTO item VALUES (3, 300, '3')
            SET @n = (SELECT COUNT(*) FROM item WHERE amount > 100); UPDATE note SET body = 'x' WHERE @n > 0 | INSERT INTO item VALUES (3, 300, '3')
            SELECT SUM(label + 0) FROM item                    | UPDATE item SET label = '1x' WHERE id = 1
            DO (SELECT label + 0 FROM item WHERE id = 1)       | UPDATE item SET label = '1x' WHERE id = 1
            SELECT (SELECT id FROM item WHERE amount > 0)      | UPDATE item SET amount = 0 WHERE id = 1
            SELECT amount > 0 AS a FROM item WHERE id = 1      | DELETE FROM item WHERE id = 1
            SELECT * FROM item WHERE id = 1                    | ALTER TABLE item RENAME COLUMN label TO title
            SELECT amount INTO @a FROM item WHERE id = 1; SELECT @a | UPDATE item SET amount = 11 WHERE id = 1
            """)
    void changedResponseFailsTheTransaction(String statement, String concurrentChange) {
        first.execute("BEGIN; INSERT INTO note (body) VALUES ('first')");
        first.getErrorNumber(statement);
        second.execute(concurrentChange);

        assertThat(first.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(first.query("SELECT * FROM note")).isEmpty();
        assertThat(getReplayCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOW(6)", "SYSDATE(6)", "RAND()", "UUID()", "HEX(RANDOM_BYTES(8))", "@@timestamp"})
    void nondeterministicValuesAndIdsAreRepeated(String expression) {
        beginWithScan();
        long firstId = first.execute("INSERT INTO note (body) VALUES (%1$s), (%1$s)".formatted(expression))
                .update()
                .insertId();
        List<String> rows = first.query("SELECT * FROM note");
        commitAfterConflict();

        assertThat(second.query("SELECT * FROM note")).isEqualTo(rows).hasSize(2);
        assertThat(first.queryRow("SELECT LAST_INSERT_ID()")).isEqualTo(Long.toString(firstId));
        assertThat(second.execute("INSERT INTO note () VALUES ()").update().insertId())
                .isGreaterThan(firstId + 1);
    }

    @Test
    void columnDefaultsAreRepeated() {
        first.execute("CREATE TABLE token (code CHAR(36) DEFAULT (UUID()), created DATETIME(6) DEFAULT NOW(6))");
        beginWithScan();
        List<String> rows = first.query("INSERT INTO token () VALUES (), (); SELECT * FROM token");
        commitAfterConflict();

        assertThat(second.query("SELECT * FROM token")).isEqualTo(rows).hasSize(2);
    }

    @Test
    void valueThatTheClientNeverSawIsComputedAgain() {
        first.execute("""
                BEGIN; SELECT amount INTO @amount FROM item WHERE id = 1;
                PREPARE copy FROM 'INSERT INTO note (body) VALUES (?)'; EXECUTE copy USING @amount""");
        second.execute("UPDATE item SET amount = 11 WHERE id = 1");

        assertThat(first.queryRow("COMMIT; SELECT body, @amount FROM note")).isEqualTo("11|11");
    }

    @Test
    void sessionStateIsRewoundBeforeTheReplay() {
        first.execute("SET @count = 1; PREPARE constant FROM 'SELECT 1'; DO LAST_INSERT_ID(7); BEGIN; DO 1 / 0");
        first.execute("SHOW WARNINGS; SELECT @count, LAST_INSERT_ID(), @@time_zone, DATABASE(); EXECUTE constant");
        first.execute(FIND_MEMBER + "; INSERT INTO note () VALUES (); SET @count = @count + 1, time_zone = '+01:00'");
        first.execute("PREPARE constant FROM 'SELECT 2'; USE mysql");
        commitAfterConflict();

        assertThat(first.queryRow("SELECT @count, LAST_INSERT_ID(), @@time_zone, DATABASE()"))
                .isEqualTo("2|1|+01:00|mysql");
        assertThat(first.queryRow("EXECUTE constant")).isEqualTo("2");
    }

    @Test
    void mismatchKeepsTheAssignmentsOfAllStatements() {
        first.execute(
                "BEGIN; SELECT amount FROM item; INSERT INTO note () VALUES (); SET @a = 5, time_zone = '+01:00'");
        second.execute("UPDATE item SET amount = 0");

        assertThat(first.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(first.queryRow("SELECT @a, @@time_zone, LAST_INSERT_ID()")).isEqualTo("5|+01:00|1");
    }

    @Test
    void errorsSavepointsAndPreparedStatementsAreReplayed() {
        first.execute("SET autocommit = 0; SAVEPOINT start; " + FIND_MEMBER + "; DELETE FROM item; ROLLBACK TO start");
        assertThat(first.getErrorNumber("INSERT INTO item VALUES (1, 0, '')")).isEqualTo(1062);
        assertThat(first.getErrorNumber("SELEC")).isEqualTo(1064);
        first.executePrepared("UPDATE item SET amount = amount + ? WHERE id = 1", 5L);
        commitAfterConflict();

        assertThat(second.query("SELECT amount FROM item")).containsExactly("15", "20");
    }

    @Test
    void statementThatFailedOnALockIsNotExecuted() {
        second.execute("BEGIN; SELECT * FROM item WHERE id = 1 FOR UPDATE");
        beginWithScan();
        assertThat(first.getErrorNumber(
                        "INSERT INTO note (body) SELECT label FROM item WHERE id = 1 FOR UPDATE NOWAIT"))
                .isEqualTo(3572);
        first.execute("SHOW WARNINGS; INSERT INTO note (body) VALUES ('first')");
        second.execute("ROLLBACK");
        commitAfterConflict();

        assertThat(second.query("SELECT body FROM note")).containsExactly("first");
    }

    @Test
    void streamedResultAndTemporaryRowsAreReplayed() {
        first.execute(
                "CREATE TEMPORARY TABLE scratch (id INT AUTO_INCREMENT PRIMARY KEY); SET cte_max_recursion_depth = 5000");
        beginWithScan();
        first.execute(
                "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000) SELECT * FROM n");
        first.execute("INSERT INTO scratch () VALUES (); INSERT INTO note () VALUES ()");
        commitAfterConflict();

        assertThat(first.query("SELECT * FROM scratch")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DO GET_LOCK('job', 0)",
                "SET GLOBAL long_query_time = 5",
                "CREATE TEMPORARY TABLE scratch (id INT)"
            })
    void externalEffectPreventsTheReplay(String statement) {
        beginWithScan();
        first.execute(statement);

        assertConflictIsNotReplayed();
    }

    @Test
    void oversizedRecordPreventsTheReplay() {
        beginWithScan();
        first.executePrepared("INSERT INTO note (body) VALUES (?)", "x".repeat(1 << 20));

        assertConflictIsNotReplayed();
    }

    @Test
    void replayThatTakesAnotherPathCommitsNothing() {
        first.execute("""
                BEGIN; INSERT INTO note () VALUES ();
                SET @text = (SELECT IF(amount = 10, 'DO 1', 'COMMIT') FROM item WHERE id = 1);
                PREPARE chosen FROM @text; EXECUTE chosen""");
        second.execute("UPDATE item SET amount = 11 WHERE id = 1");

        assertThat(first.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(second.query("SELECT * FROM note")).isEmpty();
    }

    @Test
    void changeAtTheStartOfALargeResultFailsTheTransaction() {
        first.execute("BEGIN; SELECT amount, REPEAT('x', 10000) FROM item; INSERT INTO note () VALUES ()");
        second.execute("UPDATE item SET amount = 11 WHERE id = 1");

        assertThat(first.getErrorNumber("COMMIT")).isEqualTo(1213);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN; SHOW TABLES"})
    void replayKeepsItsRowLocks(String start) {
        first.execute(start + "; " + FIND_MEMBER + "; SELECT id FROM item WHERE id = 1 FOR UPDATE");
        first.execute("UPDATE item SET amount = 11 WHERE id = 1");
        CompletableFuture<TestResult> waiter =
                database.connect().submit("SELECT amount FROM item WHERE id = 1 FOR UPDATE");
        database.awaitSessionState("waiting for row lock");
        commitAfterConflict();

        assertThat(waiter.join().rows()).containsExactly(List.of("11"));
    }

    @Test
    void writeThatPrecedesASchemaChangeIsReplayedOnTheNewSchema() {
        first.execute("BEGIN; INSERT INTO item VALUES (3, 30, '3')");
        var change = second.submit("CREATE INDEX amount ON item (amount)");
        while (database.getTransactionManager().listLockWaits(1).isEmpty()) {
            assertThat(change).isNotDone();
        }
        first.execute("COMMIT");

        assertThat(TestConnection.getErrorNumber(change)).isZero();
        assertThat(first.query("SELECT id FROM item FORCE INDEX (amount) WHERE amount = 30"))
                .containsExactly("3");
    }

    @Test
    void errorNamesTheTableAndIndexButNoValue() {
        first.execute("BEGIN; SELECT COUNT(*) FROM member WHERE realm = 1; INSERT INTO note () VALUES ()");
        addMember();

        assertThatThrownBy(() -> first.execute("COMMIT"))
                .hasMessage("Deadlock found when trying to get lock; try restarting transaction"
                        + " (conflict on table 'test.member', index 'realm')");
    }

    @Test
    void errorDoesNotNameTheTableBehindAView() {
        first.execute("""
                CREATE VIEW total AS SELECT SUM(amount) FROM item; CREATE USER clerk;
                GRANT SELECT ON total TO clerk; GRANT INSERT ON note TO clerk""");
        TestConnection clerk = database.connect("clerk", "", "test");
        clerk.execute("BEGIN; SELECT * FROM total; INSERT INTO note () VALUES ()");
        second.execute("UPDATE item SET amount = 0");

        assertThatThrownBy(() -> clerk.execute("COMMIT")).hasMessageEndingWith("try restarting transaction");
    }

    private void beginWithScan() {
        first.execute("BEGIN; " + FIND_MEMBER);
    }

    @Test
    void batchIsReplayedAfterMultipleStatementsHaveBeenDisallowed() {
        first.execute("BEGIN");
        first.execute(FIND_MEMBER + "; INSERT INTO note () VALUES ()");
        first.runSession(session -> session.setMultiStatementsAllowed(false));
        commitAfterConflict();

        assertThat(second.queryRow("SELECT COUNT(*) FROM note")).isEqualTo("1");
        assertThat(first.getErrorNumber("DO 1; DO 2")).isEqualTo(1064);
    }

    @Test
    void refusedBatchIsRefusedInTheReplay() {
        beginWithScan();
        first.execute("INSERT INTO note () VALUES ()");
        first.runSession(session -> session.setMultiStatementsAllowed(false));
        assertThat(first.getErrorNumber("INSERT INTO note () VALUES (); DO 1")).isEqualTo(1064);
        first.runSession(session -> session.setMultiStatementsAllowed(true));
        commitAfterConflict();

        assertThat(second.queryRow("SELECT COUNT(*) FROM note")).isEqualTo("1");
    }

    private void addMember() {
        second.execute("INSERT INTO member (realm, email) VALUES (1, 'second')");
    }

    private void commitAfterConflict() {
        addMember();
        first.execute("COMMIT");
        assertThat(getReplayCount()).isOne();
    }

    private void assertConflictIsNotReplayed() {
        first.execute("INSERT INTO note () VALUES ()");
        addMember();
        assertThat(first.getErrorNumber("COMMIT")).isEqualTo(1213);
        assertThat(getReplayCount()).isZero();
    }

    private int getReplayCount() {
        return Integer.parseInt(database.getEngine().getStatusVariables().get("blipdb_transaction_replays"));
    }
}
