package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LongStatementTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection first = database.connect();
    private final TestConnection second = database.connect();

    @BeforeEach
    void createTable() {
        first.execute("CREATE TABLE seat (id INT PRIMARY KEY, price INT)");
        first.execute("""
                INSERT INTO seat
                WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT i, 0 FROM n""");
    }

    @Test
    void moreLongQueriesThanWorkersDoNotStopOtherStatements() {
        List<CompletableFuture<TestResult>> queries = Stream.generate(database::connect)
                .limit(2 * TestDatabase.WORKER_THREAD_COUNT)
                .map(connection -> connection.submit("SELECT COUNT(*) FROM seat a, seat b, seat c, seat d"))
                .toList();
        first.execute("CREATE TABLE booking (id INT)");
        first.query("SELECT id FROM information_schema.processlist WHERE id <> CONNECTION_ID()")
                .forEach(id -> first.execute("KILL QUERY " + id));
        assertThat(queries.stream().map(query -> TestConnection.getErrorNumber(query)))
                .containsOnly(1317);
    }

    @Test
    void sleepingStatementsHoldNoPlatformThread() {
        int sleeperCount = 300;
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        List<TestConnection> sleepers =
                Stream.generate(database::connect).limit(sleeperCount).toList();
        int initialThreadCount = threads.getThreadCount();
        List<CompletableFuture<TestResult>> sleeps = sleepers.stream()
                .map(connection -> connection.submit("SELECT SLEEP(600)"))
                .toList();
        List<String> ids;
        do {
            ids = first.query("SELECT id FROM information_schema.processlist WHERE info = 'SELECT SLEEP(600)'");
        } while (ids.size() < sleeperCount || database.getEngine().hasRunningWorker());

        assertThat(threads.getThreadCount()).isLessThan(initialThreadCount + sleeperCount / 2);
        ids.forEach(id -> first.execute("KILL QUERY " + id));
        sleeps.forEach(CompletableFuture::join);
    }

    @Test
    void longStatementThatAlwaysConflictsIsRetriedOnlyTenTimes() {
        first.execute("CREATE TABLE total (amount BIGINT)");
        String sql = "INSERT INTO total SELECT SUM(a.price + b.price) + SLEEP(0.05) FROM seat a, seat b";
        assertThat(executeDuringUpdates(sql)).isIn(0, 1213);
        assertThat(Long.parseLong(database.getEngine().getStatusVariables().get("blipdb_autocommit_retries")))
                .isBetween(0L, 10L);
    }

    @Test
    void busyTableCanBeCopied() {
        assertThat(executeDuringUpdates("CREATE TABLE copy AS SELECT * FROM seat WHERE id > 1 OR SLEEP(0.05) = 0"))
                .isZero();
        assertThat(first.queryRow("SELECT COUNT(*) FROM copy")).isEqualTo("1000");
    }

    private int executeDuringUpdates(String sql) {
        CompletableFuture<TestResult> statement = first.submit(sql);
        while (!statement.isDone()) {
            second.execute("UPDATE seat SET price = price + 1 WHERE id = 1");
        }
        return TestConnection.getErrorNumber(statement);
    }
}
