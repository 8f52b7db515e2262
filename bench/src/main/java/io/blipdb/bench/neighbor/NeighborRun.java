package io.blipdb.bench.neighbor;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Target;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** One run of a {@link Neighbor}, whose connections are spread over the endpoints. */
public final class NeighborRun {
    private static final int LOGIN_THREAD_COUNT = 8;

    private final Target target;
    private final Neighbor neighbor;
    private final Histogram latencyMillis = new ConcurrentHistogram(2);
    private final Multiset<String> errors = ConcurrentHashMultiset.create();

    public NeighborRun(Target target, Neighbor neighbor) {
        this.target = target;
        this.neighbor = neighbor;
    }

    public void loadData() throws SQLException {
        target.createDatabase();
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            neighbor.loadData(statement);
        }
    }

    /** Prints the results, and returns whether the run had no error and no election. */
    public boolean runConnections(int connectionCount, Duration duration, PrintStream output)
            throws SQLException, InterruptedException {
        String initialEpoch = queryEpoch();
        Connection[] connections = new Connection[connectionCount];
        ParallelTasks.runAll(LOGIN_THREAD_COUNT, threadIndex -> {
            for (int index = threadIndex; index < connectionCount; index += LOGIN_THREAD_COUNT) {
                connections[index] =
                        target.openConnection(index % target.endpoints().size());
            }
        });
        Instant deadline = Instant.now().plus(duration);
        ParallelTasks.runAll(connectionCount, index -> runConnection(connections[index], index, deadline));
        String finalEpoch = queryEpoch();
        output.printf(
                Locale.ROOT,
                "%s  %d operations  p50 %d ms  max %d ms  %d errors  epoch %s -> %s%n",
                neighbor,
                latencyMillis.getTotalCount(),
                latencyMillis.getValueAtPercentile(50),
                latencyMillis.getMaxValue(),
                errors.size(),
                initialEpoch,
                finalEpoch);
        errors.forEachEntry((message, count) -> output.printf(Locale.ROOT, "  %d x %s%n", count, message));
        return errors.isEmpty() && initialEpoch.equals(finalEpoch);
    }

    /** A connection ends at its first error. */
    private void runConnection(Connection connection, int connectionIndex, Instant deadline) {
        try (connection) {
            Statement statement = connection.createStatement();
            for (Instant start = Instant.now(); start.isBefore(deadline); start = Instant.now()) {
                neighbor.runOperation(statement, connectionIndex, deadline);
                latencyMillis.recordValue(Duration.between(start, Instant.now()).toMillis());
            }
            // An orderly close would first read the rest of a slow reader's result.
            connection.abort(Runnable::run);
        } catch (SQLException failure) {
            errors.add(failure.getErrorCode() + " "
                    + String.valueOf(failure.getMessage()).replaceFirst("^\\(conn=\\d+\\) ", ""));
        }
    }

    /** Every election raises the epoch. Other products have none. */
    private String queryEpoch() throws SQLException {
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement();
                ResultSet status = statement.executeQuery("SHOW STATUS LIKE 'blipdb_epoch'")) {
            return status.next() ? status.getString(2) : "none";
        }
    }
}
