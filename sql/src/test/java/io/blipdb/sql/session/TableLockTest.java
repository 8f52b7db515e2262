package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
                "SELECT * FROM counter",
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
    void transactionThatStartedDuringLockSeesWhatUnlockCommitted() {
        holder.execute("SET autocommit = 0; LOCK TABLES counter WRITE");
        other.execute("BEGIN; INSERT INTO price VALUES (1)");
        CompletableFuture<TestResult> update = other.submit("UPDATE counter SET n = n * 2; COMMIT");
        holder.execute("UPDATE counter SET n = 5; UNLOCK TABLES");
        assertThat(TestConnection.getErrorNumber(update)).isZero();
        assertThat(other.queryRow("SELECT n FROM counter")).isEqualTo("10");
    }

    @Test
    void writeFromBeforeLockCannotCommitDuringIt() {
        other.execute("BEGIN; INSERT INTO price VALUES (1)");
        holder.execute("LOCK TABLES price WRITE");
        assertThat(other.commitWithoutReplay()).isEqualTo(1213);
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
}
