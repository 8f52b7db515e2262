package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionControlTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection first = database.connect();
    private final TestConnection second = database.connect();

    @BeforeEach
    void createTable() {
        first.execute(
                "CREATE TABLE seat (id INT PRIMARY KEY, buyer INT); INSERT INTO seat VALUES (1, NULL), (2, NULL)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"COMMIT", "BEGIN", "SET autocommit = 1", "CREATE TABLE other (id INT)", "LOCK TABLES seat READ"})
    void statementCommitsTheOpenTransaction(String statement) {
        first.execute("SET autocommit = 0; UPDATE seat SET buyer = 7 WHERE id = 1");
        assertThat(second.queryRow("SELECT COUNT(buyer) FROM seat")).isEqualTo("0");
        first.execute(statement);
        assertThat(second.queryRow("SELECT COUNT(buyer) FROM seat")).isEqualTo("1");
    }

    @Test
    void failedStatementRollsBackOnlyItself() {
        first.execute("BEGIN; INSERT INTO seat VALUES (3, NULL)");
        assertThat(first.getErrorNumber("INSERT INTO seat VALUES (4, NULL), (1, NULL)"))
                .isEqualTo(1062);
        first.execute("COMMIT");
        assertThat(second.query("SELECT id FROM seat ORDER BY id")).containsExactly("1", "2", "3");
    }

    @Test
    void rollbackToSavepointKeepsEarlierWritesAndRemovesLaterSavepoints() {
        first.execute("BEGIN; SAVEPOINT a; DELETE FROM seat WHERE id = 1; SAVEPOINT b; DELETE FROM seat; SAVEPOINT c");
        assertThat(first.query("ROLLBACK TO B; SELECT id FROM seat")).containsExactly("2");
        assertThat(first.getErrorNumber("ROLLBACK TO c")).isEqualTo(1305);
        assertThat(first.query("ROLLBACK TO a; RELEASE SAVEPOINT a; SELECT id FROM seat"))
                .containsExactly("1", "2");
        assertThat(first.getErrorNumber("ROLLBACK TO a")).isEqualTo(1305);
    }

    @ParameterizedTest
    @CsvSource({"SERIALIZABLE, 1213, 1", "REPEATABLE READ, 0, 2"})
    void onlySerializableRefusesWriteSkew(String level, int expectedError, String expectedBuyerCount) {
        for (TestConnection connection : List.of(first, second)) {
            connection.execute("SET TRANSACTION ISOLATION LEVEL " + level + "; BEGIN; SELECT COUNT(buyer) FROM seat");
        }
        first.execute("UPDATE seat SET buyer = 1 WHERE id = 1");
        second.execute("UPDATE seat SET buyer = 2 WHERE id = 2");
        first.execute("COMMIT");
        assertThat(second.getErrorNumber("COMMIT")).isEqualTo(expectedError);
        assertThat(second.queryRow("SELECT COUNT(buyer) FROM seat")).isEqualTo(expectedBuyerCount);
    }

    @Test
    void setTransactionAppliesToTheNextTransactionAndThoseChainedToIt() {
        first.execute("SET TRANSACTION READ ONLY; BEGIN; COMMIT AND CHAIN");
        assertThat(first.getErrorNumber("DELETE FROM seat")).isEqualTo(1792);
        assertThat(first.getErrorNumber("COMMIT; DELETE FROM seat")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "START TRANSACTION WITH CONSISTENT SNAPSHOT, COMMIT",
        "LOCK TABLES seat READ /*!32311 LOCAL */, UNLOCK TABLES"
    })
    void statementPinsASnapshot(String start, String end) {
        first.execute(start);
        second.execute("DELETE FROM seat");
        assertThat(first.queryRow("SELECT COUNT(*) FROM seat")).isEqualTo("2");
        assertThat(first.queryRow(end + "; SELECT COUNT(*) FROM seat")).isEqualTo("0");
    }

    @Test
    void errorThatAsksForARetryOfTheTransactionRollsItBack() {
        first.execute("BEGIN; DELETE FROM seat WHERE id = 1");
        second.execute("CREATE TABLE other (id INT)");
        assertThat(first.getErrorNumber("INSERT INTO other VALUES (1)")).isEqualTo(1412);
        assertThat(first.query("BEGIN; SELECT id FROM seat")).containsExactly("1", "2");
    }

    @Test
    void showDoesNotStartTheSnapshot() {
        first.execute("SET autocommit = 0; SHOW TABLES");
        second.execute("DELETE FROM seat");
        assertThat(first.query("SELECT * FROM seat")).isEmpty();
    }

    @Test
    void tableThatIsNewerThanTheSnapshotAsksForARetry() {
        first.execute("BEGIN; SELECT * FROM seat");
        second.execute("CREATE TABLE other (id INT)");
        assertThat(first.getErrorNumber("SELECT * FROM other")).isEqualTo(1412);
    }

    @Test
    void readCommittedSeesCommitsBetweenItsStatements() {
        first.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; SELECT * FROM seat");
        second.execute("DELETE FROM seat");
        assertThat(first.query("SELECT * FROM seat")).isEmpty();
    }

    @Test
    void losersOfAnAutocommitRaceSeeZeroRowsInsteadOfAnError() {
        List<TestConnection> buyers =
                Stream.generate(database::connect).limit(50).toList();
        List<CompletableFuture<TestResult>> updates = buyers.stream()
                .map(buyer -> buyer.submit("UPDATE seat SET buyer = CONNECTION_ID() WHERE id = 1 AND buyer IS NULL"))
                .toList();
        assertThat(updates.stream()
                        .mapToLong(update -> update.join().update().affectedRowCount())
                        .sum())
                .isEqualTo(1);
    }

    @Test
    void statementThatWaitsForALockAssignsUserVariablesOnce() {
        first.execute("BEGIN; UPDATE seat SET buyer = 9 WHERE id = 2");
        CompletableFuture<TestResult> waiter =
                second.submit("SET @n = 0; UPDATE seat SET buyer = (@n := @n + 1) ORDER BY id");
        database.awaitSessionState("waiting for row lock");
        first.execute("COMMIT");
        assertThat(TestConnection.getErrorNumber(waiter)).isZero();
        assertThat(second.query("SELECT buyer, @n FROM seat ORDER BY id")).containsExactly("1|2", "2|2");
    }

    @Test
    void killQueryEndsALockWaitAndKeepsTheTransaction() {
        String waiterId = second.queryRow("BEGIN; UPDATE seat SET buyer = 2 WHERE id = 2; SELECT CONNECTION_ID()");
        first.execute("BEGIN; UPDATE seat SET buyer = 1 WHERE id = 1");
        CompletableFuture<TestResult> waiter = second.submit("UPDATE seat SET buyer = 2 WHERE id = 1");
        database.awaitSessionState("waiting for row lock");
        first.execute("KILL QUERY " + waiterId);
        assertThat(TestConnection.getErrorNumber(waiter)).isEqualTo(1317);
        second.execute("COMMIT");
        assertThat(first.query("COMMIT; SELECT buyer FROM seat ORDER BY id")).containsExactly("1", "2");
    }

    /** An event loop reads its sockets before it runs the task that closes one of them. */
    @Test
    void killedSessionCannotCommitBeforeItsConnectionCloses() {
        long victimId = Long.parseLong(second.queryRow("BEGIN; UPDATE seat SET buyer = 2; SELECT CONNECTION_ID()"));
        second.runSession(victim -> {
            victim.getEngine()
                    .getSessions()
                    .killSession(new SessionRegistry.KillRequest(victimId, false, "root", true));
            victim.executeText("COMMIT");
        });
        assertThat(first.query("SELECT buyer FROM seat FOR UPDATE")).containsExactly("NULL", "NULL");
    }

    @Test
    void lockWaitEndsAfterItsTimeoutOrWhenTheHolderDisconnects() {
        first.execute("BEGIN; UPDATE seat SET buyer = 1 WHERE id = 1");
        assertThat(second.getErrorNumber("SET innodb_lock_wait_timeout = 1; DELETE FROM seat"))
                .isEqualTo(1205);
        first.close();
        assertThat(second.execute("DELETE FROM seat WHERE buyer IS NULL")
                        .update()
                        .affectedRowCount())
                .isEqualTo(2);
    }

    @Test
    void cachedPlanFollowsSchemaChangesAndTheDefaultDatabase() {
        String query = "SELECT * FROM seat WHERE id = 1";
        assertThat(first.queryRow(query)).isEqualTo("1|NULL");
        second.execute("ALTER TABLE seat ADD COLUMN price INT DEFAULT 5");
        assertThat(first.queryRow(query)).isEqualTo("1|NULL|5");
        assertThat(first.getErrorNumber("CREATE DATABASE other; USE other; " + query))
                .isEqualTo(1146);
    }

    @Test
    void cachedPlanChecksThePrivilegesOfEachExecution() {
        first.execute("CREATE USER clerk IDENTIFIED BY 'secret'; GRANT SELECT, INSERT ON test.* TO clerk");
        TestConnection clerk = database.connect("clerk", "secret", "test");
        assertThat(clerk.query("BEGIN; SELECT id FROM seat")).hasSize(2);
        first.execute("REVOKE SELECT ON test.* FROM clerk");
        assertThat(clerk.getErrorNumber("SELECT id FROM seat")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("KILL " + first.queryRow("SELECT CONNECTION_ID()")))
                .isEqualTo(1095);
        assertThat(clerk.getErrorNumber("SET GLOBAL read_only = 1")).isEqualTo(1227);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME TABLE seat TO old_seat, new_seat TO seat",
                "ALTER VIEW free_seat AS SELECT id FROM new_seat"
            })
    void writerFailsIfANameThatItReadNowDenotesAnotherTable(String redefinition) {
        first.execute("CREATE TABLE new_seat LIKE seat; CREATE TABLE booking (id INT)");
        first.execute("CREATE VIEW free_seat AS SELECT id FROM seat");
        first.execute("BEGIN; SELECT COUNT(*) FROM free_seat");
        second.execute(redefinition);
        assertThat(first.getErrorNumber("INSERT INTO booking VALUES (1); COMMIT"))
                .isEqualTo(1213);
    }

    @Test
    void autocommitStaysOffIfEnablingItFailsToCommit() {
        first.execute("SET autocommit = 0; SELECT * FROM seat; INSERT INTO seat VALUES (3, NULL)");
        second.execute("UPDATE seat SET buyer = 7 WHERE id = 1");
        assertThat(first.getErrorNumber("SET autocommit = 1")).isEqualTo(1213);
        assertThat(first.queryRow("SELECT @@autocommit")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ANALYZE", "CHECK", "OPTIMIZE", "REPAIR"})
    void tableMaintenanceCommitsAndKeepsNoSnapshot(String operation) {
        TestConnection maintainer = database.connect();
        maintainer.execute(
                "CREATE TABLE t (id INT); SET autocommit = 0; INSERT INTO t VALUES (1); " + operation + " TABLE t");
        database.connect().execute("INSERT INTO t VALUES (2)");

        assertThat(maintainer.queryRow("SELECT COUNT(*) FROM t")).isEqualTo("2");
        assertThat(maintainer.queryRow("ROLLBACK; SELECT COUNT(*) FROM t")).isEqualTo("2");
    }
}
