package io.blipdb.testkit.history;

import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs statements on several connections in a chosen order, and records the answers of each connection. */
final class Interleaving {
    static final String CONFLICT = "error " + Operation.CONFLICT;

    private static final long POLL_INTERVAL_MILLIS = 10;

    private final List<MonitoredConnection> connections;
    private final List<CompletableFuture<List<String>>> answers = new ArrayList<>();

    Interleaving(List<MonitoredConnection> connections) {
        this.connections = connections;
        connections.forEach(_ -> answers.add(CompletableFuture.completedFuture(new ArrayList<>())));
    }

    /**
     * Runs {@code sql} after the connection's earlier statements, unless one of them ended its transaction with a
     * conflict. With {@code mayBlock}, also returns without an answer once the connection waits for a lock.
     */
    void runStatement(int connectionIndex, String sql, boolean mayBlock) throws SQLException {
        CompletableFuture<List<String>> next = answers.get(connectionIndex)
                .thenApplyAsync(
                        list -> {
                            list.add(
                                    list.contains(CONFLICT)
                                            ? CONFLICT
                                            : executeSql(connections.get(connectionIndex), sql));
                            return list;
                        },
                        Thread::startVirtualThread);
        answers.set(connectionIndex, next);
        do {
            next.copy()
                    .completeOnTimeout(List.of(), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        } while (!next.isDone()
                && !(mayBlock && connections.get(connectionIndex).isWaitingForLock()));
    }

    List<List<String>> waitForAnswers() {
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** Returns the rows, the row count or the error code. */
    static String executeSql(SqlConnection connection, String sql) {
        try {
            return connection.executeSql(sql).toString();
        } catch (SQLException failure) {
            return "error " + failure.getErrorCode();
        }
    }
}
