package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a statement reads after GET_LOCK includes the commits of the lock's previous holder. */
@Timeout(120)
class NamedLockSnapshotTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection buyer = database.connect();
    private final TestConnection holder = database.connect();

    @BeforeEach
    void createSchema() {
        buyer.execute("""
                CREATE TABLE ticket (id INT PRIMARY KEY);
                CREATE TABLE attempt (id INT PRIMARY KEY);
                INSERT INTO attempt VALUES (0);
                CREATE FUNCTION count_tickets() RETURNS INT BEGIN
                  DO GET_LOCK('started', 0), GET_LOCK('seat', 60);
                  RETURN (SELECT COUNT(*) FROM ticket);
                END;
                CREATE TRIGGER on_insert BEFORE INSERT ON attempt FOR EACH ROW SET @count = count_tickets();
                CREATE TRIGGER on_update BEFORE UPDATE ON attempt FOR EACH ROW SET @count = count_tickets();
                CREATE PROCEDURE store_count(value INT) SET @count = value;
                CREATE PROCEDURE store_tickets() SET @count = count_tickets()""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SERIALIZABLE    | DO 0                                      | SELECT count_tickets() INTO @count
            SERIALIZABLE    | DO 0                                      | SELECT @count := count_tickets()
            SERIALIZABLE    | DO 0                                      | CALL store_count(count_tickets())
            SERIALIZABLE    | DO 0                                      | CALL store_tickets()
            SERIALIZABLE    | DO 0                                      | INSERT INTO attempt VALUES (1)
            REPEATABLE READ | START TRANSACTION READ ONLY               | SET @count = count_tickets()
            REPEATABLE READ | BEGIN; DELETE FROM attempt                | SET @count = count_tickets()
            READ COMMITTED  | BEGIN                                     | INSERT INTO attempt VALUES (1)
            READ COMMITTED  | BEGIN; DELETE FROM attempt                | INSERT INTO attempt VALUES (1)
            READ COMMITTED  | BEGIN; TABLE ticket                       | UPDATE attempt SET id = 1""")
    void readAfterTheWaitSeesThePreviousHolder(String level, String start, String statement) {
        buyer.execute("SET SESSION TRANSACTION ISOLATION LEVEL " + level + "; " + start);

        assertThat(executeBesideHolder(statement)).isZero();

        assertThat(buyer.queryRow("COMMIT; SELECT @count, RELEASE_ALL_LOCKS()")).isEqualTo("1|2");
    }

    @Test
    void readAfterManyRefusalsSeesThePreviousHolder() {
        buyer.execute("""
                CREATE FUNCTION poll_tickets() RETURNS INT BEGIN
                  DECLARE refusal_count INT DEFAULT 0;
                  WHILE refusal_count < 100 AND NOT GET_LOCK('seat', 0) DO SET refusal_count = refusal_count + 1; END WHILE;
                  RETURN count_tickets();
                END;
                SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED""");

        assertThat(executeBesideHolder("SET @count = poll_tickets()")).isZero();

        assertThat(buyer.queryRow("SELECT @count")).isEqualTo("1");
    }

    @Test
    void repeatedExecutionDoesNotSeeTheLockThatItHasYetToAcquire() {
        assertThat(buyer.queryRow("SELECT IS_FREE_LOCK('seat'), count_tickets(), IS_FREE_LOCK('seat')"))
                .isEqualTo("1|0|0");
    }

    @Test
    void lockThatOnlyADiscardedExecutionHasAcquiredIsReleased() {
        assertThat(executeBesideHolder("DO IF(EXISTS (TABLE ticket), 0, count_tickets())"))
                .isZero();

        assertThat(buyer.queryRow("SELECT RELEASE_ALL_LOCKS()")).isEqualTo("0");
    }

    @Test
    void lockWithARandomNameIsAcquiredOnce() {
        assertThat(buyer.queryRow("SELECT GET_LOCK(UUID(), 0) FROM attempt; SELECT RELEASE_ALL_LOCKS()"))
                .isEqualTo("1");
    }

    @Test
    void rowLockOfAnUpdatePrecedesTheNamedLockOfItsTrigger() {
        holder.execute("BEGIN; SELECT * FROM attempt FOR UPDATE");
        CompletableFuture<TestResult> update = buyer.submit("BEGIN; UPDATE attempt SET id = 1");
        database.awaitSessionState("waiting for row lock");

        assertThat(holder.queryRow("SELECT IS_FREE_LOCK('started')")).isEqualTo("1");
        holder.execute("COMMIT");
        assertThat(TestConnection.getErrorNumber(update)).isZero();
    }

    /** The holder inserts a ticket while {@code statement} waits for its lock. Returns the error number of that statement. */
    private int executeBesideHolder(String statement) {
        holder.execute("DO GET_LOCK('seat', 0)");
        CompletableFuture<TestResult> result = buyer.submit(statement);
        while (!result.isDone()
                && holder.queryRow("SELECT IS_FREE_LOCK('started')").equals("1")) {
            holder.execute("DO SLEEP(0.005)");
        }
        holder.execute("DO SLEEP(0.05); INSERT INTO ticket VALUES (1); DO RELEASE_LOCK('seat')");
        return TestConnection.getErrorNumber(result);
    }
}
