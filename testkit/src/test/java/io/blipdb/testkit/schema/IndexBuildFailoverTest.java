package io.blipdb.testkit.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.client.Target;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.BlipDbLauncher;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class IndexBuildFailoverTest {
    private static final int ROW_COUNT = 1 << 17;
    private static final String PROGRESS_QUERY =
            "SELECT SUM(rows_completed) FROM performance_schema.blipdb_schema_changes";
    private static final String INDEX_COUNT_QUERY =
            "SELECT COUNT(*) FROM information_schema.statistics WHERE index_name = 'by_sales'";

    @Test
    @Timeout(300)
    void otherNodesFinishTheIndexOfAKilledNodeUnderWritesAndMissNoRow(@TempDir Path directory) throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool();
                LocalCluster cluster = LocalCluster.create(directory, 3)) {
            cluster.start();
            Target target = BlipDbLauncher.describeCluster(cluster).target();
            target.createDatabase();
            try (Connection starter = target.openConnection(0);
                    Connection observer = target.openConnection(1)) {
                loadTable(starter);
                List<Future<Long>> writers = List.of(
                        executor.submit(() -> writeUntilIndexed(target, 1, Connection.TRANSACTION_READ_COMMITTED)),
                        executor.submit(() -> writeUntilIndexed(target, 2, Connection.TRANSACTION_SERIALIZABLE)));
                // Without active writers the build would use large batches, and could end before its node is killed.
                while (executeSql(observer, "SELECT sales FROM seat WHERE id = " + ROW_COUNT / 2) < 10) {
                    Thread.sleep(1);
                }
                assertThat(executeSql(observer, PROGRESS_QUERY)).isZero();
                Future<Long> build =
                        executor.submit(() -> executeSql(starter, "CREATE INDEX by_sales ON seat (sales)"));
                while (executeSql(observer, PROGRESS_QUERY) == 0) {
                    assertThat(build).isNotDone();
                    Thread.sleep(1);
                }

                cluster.getNodes().getFirst().kill();

                assertThat(build).failsWithin(Duration.ofMinutes(1));
                long incrementCount =
                        writers.getFirst().get() + writers.getLast().get();
                cluster.start();
                for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
                    verifyIndex(target, nodeIndex, incrementCount);
                }
            }
        }
    }

    private static void loadTable(Connection connection) throws SQLException {
        executeSql(connection, "CREATE TABLE seat (id INT PRIMARY KEY, sales INT NOT NULL)");
        executeSql(connection, "INSERT INTO seat VALUES (0, 0)");
        for (int rowCount = 1; rowCount < ROW_COUNT; rowCount *= 2) {
            executeSql(connection, "INSERT INTO seat SELECT id + " + rowCount + ", 0 FROM seat");
        }
    }

    /** Every second write goes to one hot row. Any error fails the test. */
    private static long writeUntilIndexed(Target target, int nodeIndex, int isolationLevel) throws SQLException {
        Random random = new Random(nodeIndex);
        long incrementCount = 0;
        try (Connection connection = target.openConnection(nodeIndex)) {
            connection.setTransactionIsolation(isolationLevel);
            while (executeSql(connection, INDEX_COUNT_QUERY) == 0) {
                for (int id : List.of(ROW_COUNT / 2, random.nextInt(ROW_COUNT))) {
                    incrementCount += executeSql(connection, "UPDATE seat SET sales = sales + 1 WHERE id = " + id);
                }
            }
        }
        return incrementCount;
    }

    private static void verifyIndex(Target target, int nodeIndex, long incrementCount) throws SQLException {
        String indexRange = " FROM seat FORCE INDEX (by_sales) WHERE sales >= 0";
        try (Connection connection = target.openConnection(nodeIndex)) {
            assertThat(executeSql(connection, "SELECT COUNT(*)" + indexRange)).isEqualTo(ROW_COUNT);
            assertThat(executeSql(connection, "SELECT SUM(sales)" + indexRange))
                    .isPositive()
                    .isEqualTo(incrementCount);
            assertThat(executeSql(connection, "SELECT SUM(id * (sales + 1))" + indexRange))
                    .isEqualTo(
                            executeSql(connection, "SELECT SUM(id * (sales + 1)) FROM seat IGNORE INDEX (by_sales)"));
        }
    }

    /** Returns the only value of a query, or the update count of another statement. */
    private static long executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return statement.getUpdateCount();
            }
            ResultSet result = statement.getResultSet();
            assertThat(result.next()).isTrue();
            return result.getLong(1);
        }
    }
}
