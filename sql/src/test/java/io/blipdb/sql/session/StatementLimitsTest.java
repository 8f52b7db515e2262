package io.blipdb.sql.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatementLimitsTest {
    private static final String WAITING_QUERY =
            "SELECT COUNT(*) FROM information_schema.processlist WHERE state LIKE '%MAX_CONCURRENT_STATEMENTS'";
    private static final String LOCK_WAIT_QUERY =
            "SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'waiting for row lock'";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final TestConnection monitor = database.connect();

    @BeforeEach
    void createAccount() {
        root.execute("CREATE TABLE seats (id INT PRIMARY KEY, buyer INT); INSERT INTO seats VALUES (1, 0), (2, 0);"
                + " CREATE USER app; GRANT ALL ON test.* TO app");
    }

    @Test
    void timeoutEndsQueriesAndWritesAndNoSessionRaisesIt() {
        root.execute("ALTER USER app WITH MAX_STATEMENT_TIME 0.2; BEGIN; SELECT id FROM seats FOR UPDATE");
        TestConnection app = connectApp();
        app.execute("SET max_execution_time = 3600000");

        assertThat(app.getErrorNumber("SELECT /*+ MAX_EXECUTION_TIME(3600000) */ id FROM seats FOR UPDATE"))
                .isEqualTo(3024);
        assertThat(app.getErrorNumber("UPDATE seats SET buyer = 7 WHERE id = 1"))
                .isEqualTo(3024);

        root.execute("COMMIT");
        assertThat(root.query("SELECT buyer FROM seats")).containsExactly("0", "0");
    }

    @Test
    void timeoutOfASchemaChangeHasTheErrorOfOtherStatements() {
        root.execute("ALTER USER app WITH MAX_STATEMENT_TIME 0.2; BEGIN; SELECT id FROM seats FOR UPDATE");

        assertThat(connectApp().getErrorNumber("DROP TABLE seats")).isEqualTo(3024);
    }

    @Test
    void timeoutCoversAWholeCallAndNoHandlerExtendsIt() {
        root.execute("""
                CREATE PROCEDURE poll() BEGIN
                  DECLARE attempt INT DEFAULT 0;
                  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
                  WHILE attempt < 100 DO
                    DO SLEEP(0.02);
                    SET attempt = attempt + 1;
                  END WHILE;
                  UPDATE seats SET buyer = 7;
                END""");
        root.execute("ALTER USER app WITH MAX_STATEMENT_TIME 0.5");

        assertThat(connectApp().getErrorNumber("CALL poll()")).isEqualTo(3024);
        assertThat(root.query("SELECT buyer FROM seats")).containsExactly("0", "0");
    }

    @Test
    void eachLimitIsShownAndKeptUntilItIsSetAgain() {
        String query = "SELECT max_statement_time, max_concurrent_statements FROM mysql.user WHERE user = 'app'";
        root.execute("ALTER USER app WITH MAX_STATEMENT_TIME 1.5000001 MAX_CONCURRENT_STATEMENTS 3");
        root.execute("GRANT PROCESS ON *.* TO app; ALTER USER app WITH MAX_USER_CONNECTIONS 9");
        assertThat(root.queryRow(query)).isEqualTo(root.queryRow("SELECT '1.501', 3"));

        root.execute("ALTER USER app WITH MAX_STATEMENT_TIME 0");
        assertThat(root.queryRow(query)).isEqualTo(root.queryRow("SELECT '0.000', 3"));
        assertThat(root.getErrorNumber("ALTER USER app WITH MAX_STATEMENT_TIME -1"))
                .isEqualTo(1064);
        assertThat(connectApp().getErrorNumber("ALTER USER app WITH MAX_CONCURRENT_STATEMENTS 0"))
                .isEqualTo(1227);
    }

    @Test
    void statementsBeyondTheLimitWaitAndCanBeKilled() {
        root.execute("ALTER USER app WITH MAX_CONCURRENT_STATEMENTS 1; BEGIN; SELECT id FROM seats FOR UPDATE");
        CompletableFuture<TestResult> running = connectApp().submit("SELECT id FROM seats WHERE id = 1 FOR UPDATE");
        waitForCount(LOCK_WAIT_QUERY, 1);
        TestConnection killed = connectApp();
        String killedId = killed.queryRow("SELECT CONNECTION_ID()");

        CompletableFuture<TestResult> first = killed.submit("SELECT id FROM seats");
        CompletableFuture<TestResult> second = connectApp().submit("SELECT id FROM seats");
        waitForCount(WAITING_QUERY, 2);
        monitor.execute("KILL QUERY " + killedId);

        assertThat(first).failsWithin(Duration.ofMinutes(1)).withThrowableThat().withMessageContaining("interrupted");
        assertThat(second).isNotDone();
        root.execute("COMMIT");
        assertThat(List.of(running, second))
                .allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofMinutes(1)));
        assertThat(killed.query("SELECT id FROM seats")).hasSize(2);
    }

    @Test
    void holderOfLocksPassesTheStatementsThatWaitForIt() {
        root.execute("ALTER USER app WITH MAX_CONCURRENT_STATEMENTS 1");
        TestConnection holder = connectApp();
        holder.execute("BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE");
        CompletableFuture<TestResult> waiter = connectApp().submit("SELECT id FROM seats WHERE id = 1 FOR UPDATE");
        waitForCount(LOCK_WAIT_QUERY, 1);

        holder.execute("UPDATE seats SET buyer = 7 WHERE id = 1; COMMIT");

        assertThat(waiter).succeedsWithin(Duration.ofMinutes(1));
    }

    private TestConnection connectApp() {
        return database.connect("app", "", "test");
    }

    private void waitForCount(String query, int expectedCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!monitor.queryRow(query).equals(Integer.toString(expectedCount))) {
            assertThat(stopwatch.elapsed()).isLessThan(Duration.ofMinutes(1));
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
        }
    }
}
