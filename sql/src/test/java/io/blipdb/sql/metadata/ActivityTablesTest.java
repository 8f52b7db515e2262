package io.blipdb.sql.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ActivityTablesTest {
    private static final String DIGESTS = "performance_schema.events_statements_summary_by_digest";

    private final TestDatabase database = new TestDatabase();
    private final TestConnection connection = database.connect();

    @BeforeEach
    void createSchema() {
        connection.execute("CREATE TABLE seat (id INT PRIMARY KEY, buyer VARCHAR(20))");
        connection.execute("INSERT INTO seat VALUES (1, 'secret'), (2, NULL)");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void statementsThatDifferInLiteralsAndListLengthsShareADigest() {
        connection.execute("INSERT INTO seat VALUES (3, 'a'), (4, 'b'), (-5, 'c') -- secret");
        assertThat(connection.getErrorNumber("INSERT INTO seat VALUES (3, 'a'), (6, 'b')"))
                .isEqualTo(1062);
        connection.execute("SELECT id FROM seat WHERE id IN (1); SELECT id FROM seat WHERE id IN (1, 2, 3)");

        assertThat(queryDigest("INSERT%")).isEqualTo("test|INSERT INTO seat VALUES (...) /* , ... */|3|1|5|0");
        assertThat(queryDigest("SELECT id%")).isEqualTo("test|SELECT id FROM seat WHERE id IN (...)|2|0|0|4");
    }

    @Test
    void digestsHoldNoPasswordAndNoTextOfAMalformedStatement() {
        connection.execute("CREATE USER clerk IDENTIFIED BY 'secret'");
        assertThat(connection.getErrorNumber("CREATE USER clerk IDENTIFIED BY secret"))
                .isEqualTo(1064);
        connection.execute("PREPARE lookup FROM 'SELECT id FROM seat WHERE buyer = \"secret\"'; EXECUTE lookup");

        assertThat(connection.queryRow("SELECT COUNT(*) FROM " + DIGESTS + " WHERE DIGEST_TEXT LIKE '%secret%'"))
                .isEqualTo("0");
        assertThat(connection.queryRow("SELECT COUNT_STAR, SUM_ERRORS FROM " + DIGESTS + " WHERE DIGEST IS NULL"))
                .isEqualTo("1|1");
        assertThat(queryDigest("SELECT id%")).isEqualTo("test|SELECT id FROM seat WHERE buyer = ?|1|0|0|1");
    }

    @Test
    void callOfSeveralStatementsCountsOnceWithAllOfItsTime() {
        connection.execute(
                "CREATE PROCEDURE hold() BEGIN START TRANSACTION; SAVEPOINT first; DO SLEEP(0.05); SAVEPOINT second; COMMIT; END");

        connection.execute("CALL hold(); CALL hold()");

        assertThat(connection.queryRow("SELECT COUNT_STAR, AVG_TIMER_WAIT >= 5e10, MAX_TIMER_WAIT >= 5e10 FROM "
                        + DIGESTS + " WHERE DIGEST_TEXT LIKE 'CALL%'"))
                .isEqualTo("2|1|1");
    }

    @Test
    void timersAreInPicoseconds() {
        connection.execute("DO SLEEP(0.05)");

        assertThat(connection.queryRow(
                        "SELECT MAX_TIMER_WAIT BETWEEN 5e10 AND 5e13, SUM_TIMER_WAIT = AVG_TIMER_WAIT FROM " + DIGESTS
                                + " WHERE DIGEST_TEXT = 'DO SLEEP(?)'"))
                .isEqualTo("1|1");
    }

    @Test
    @Timeout(60)
    void lockWaitJoinsTheWaitingAndTheBlockingTransaction() throws InterruptedException {
        TestConnection holder = database.connect();
        TestConnection waiter = database.connect();
        String expectedIds =
                waiter.queryRow("SELECT CONNECTION_ID()") + "|" + holder.queryRow("SELECT CONNECTION_ID()");
        holder.execute("BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE");
        var update =
                CompletableFuture.runAsync(() -> waiter.execute("BEGIN; UPDATE seat SET buyer = 'x' WHERE id = 1"));
        while (connection
                .query("SELECT * FROM performance_schema.data_lock_waits")
                .isEmpty()) {
            Thread.sleep(5);
        }

        assertThat(connection.queryRow("""
                SELECT r.trx_mysql_thread_id, b.trx_mysql_thread_id, r.trx_state, b.trx_state, r.trx_query,
                  w.OBJECT_NAME, w.INDEX_NAME, w.BLOCKING_THREAD_ID = b.trx_mysql_thread_id,
                  b.trx_started BETWEEN NOW() - INTERVAL 1 MINUTE AND NOW()
                FROM performance_schema.data_lock_waits w
                JOIN information_schema.innodb_trx b ON b.trx_id = w.blocking_engine_transaction_id
                JOIN information_schema.innodb_trx r ON r.trx_id = w.requesting_engine_transaction_id"""))
                .startsWith(expectedIds + "|LOCK WAIT|RUNNING|")
                .endsWith("UPDATE seat SET buyer = 'x' WHERE id = 1|seat|PRIMARY|1|1");

        holder.execute("COMMIT");
        update.join();
        waiter.execute("COMMIT");
        assertThat(connection.query("SELECT * FROM information_schema.innodb_trx"))
                .isEmpty();
    }

    @Test
    @Timeout(60)
    void waitingCallDoesNotShowTheLaterStatementsOfItsRequest() throws InterruptedException {
        connection.execute("CREATE USER clerk");
        connection.execute("""
                CREATE PROCEDURE migrate() BEGIN
                  CREATE TABLE history (id INT);
                  UPDATE seat SET buyer = 'x' WHERE id = 1;
                END""");
        TestConnection holder = database.connect();
        TestConnection caller = database.connect();
        holder.execute("BEGIN; SELECT * FROM seat WHERE id = 1 FOR UPDATE");
        var request = CompletableFuture.runAsync(
                () -> caller.execute("DO 1; CALL migrate(); ALTER USER clerk IDENTIFIED BY 'secret'"));
        String query = """
                SELECT CONCAT('process: ', info) FROM information_schema.processlist
                  WHERE state = 'waiting for row lock' AND info LIKE '%migrate%'
                UNION SELECT trx_query FROM information_schema.innodb_trx""";

        // The call can leave its wait between two queries, so the assertions use the result that showed it.
        List<String> texts = connection.query(query);
        while (texts.stream().noneMatch(text -> text.startsWith("process: "))) {
            Thread.sleep(5);
            texts = connection.query(query);
        }
        holder.execute("COMMIT");
        request.join();

        assertThat(texts).contains("process: CALL migrate()").noneMatch(text -> text.contains("secret"));
    }

    @Test
    void tablesNeedTheProcessPrivilege() {
        connection.execute("CREATE USER clerk; GRANT SELECT ON test.* TO clerk");
        TestConnection clerk = database.connect("clerk", "", null);

        assertThat(clerk.getErrorNumber("SELECT * FROM " + DIGESTS)).isEqualTo(1227);
        assertThat(clerk.getErrorNumber("SELECT * FROM information_schema.innodb_trx"))
                .isEqualTo(1227);
        assertThat(clerk.getErrorNumber("SELECT * FROM performance_schema.data_lock_waits"))
                .isEqualTo(1227);
    }

    private String queryDigest(String pattern) {
        return connection.queryRow(
                "SELECT SCHEMA_NAME, DIGEST_TEXT, COUNT_STAR, SUM_ERRORS, SUM_ROWS_AFFECTED, SUM_ROWS_SENT FROM "
                        + DIGESTS + " WHERE DIGEST_TEXT LIKE '" + pattern + "'");
    }
}
