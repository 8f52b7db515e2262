package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sessions on one server that read the same snapshot, one for each thread. */
final class SnapshotReaders implements AutoCloseable {
    /** What a thread does with the reader at {@code index}. It returns false once no work is left. */
    interface Step {
        boolean runStep(int index) throws SQLException;
    }

    private final List<Connection> connections = new ArrayList<>();

    /** Opens the sessions, which have no snapshot yet. */
    SnapshotReaders(Connector connector, int threadCount) throws SQLException {
        try {
            for (int index = 0; index < threadCount; index++) {
                connections.add(connector.openReader());
            }
        } catch (SQLException error) {
            close();
            throw error;
        }
    }

    /** The caller must keep the server from committing meanwhile. */
    void startSnapshots() throws SQLException {
        for (Connection connection : connections) {
            executeStatement(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        }
    }

    Connection getReader(int index) {
        return connections.get(index);
    }

    /** Repeats {@code step} on each thread. The first failure stops the others after their current step. */
    void runSteps(Step step) throws SQLException {
        var failure = new AtomicReference<@Nullable Throwable>();
        try (ExecutorService executor = Executors.newFixedThreadPool(connections.size())) {
            IntStream.range(0, connections.size())
                    .forEach(index -> executor.execute(() -> {
                        try {
                            while (failure.get() == null && step.runStep(index)) {
                                // The step has done the work.
                            }
                        } catch (SQLException | RuntimeException | Error error) {
                            // After an OutOfMemoryError, the other threads would finish without this step's rows.
                            failure.compareAndSet(null, error);
                        }
                    }));
        }
        Throwable error = failure.get();
        if (error != null) {
            throw error instanceof SQLException sqlError ? sqlError : new SQLException(error.toString(), error);
        }
    }

    @Override
    public void close() throws SQLException {
        for (Connection connection : connections) {
            connection.close();
        }
    }
}
