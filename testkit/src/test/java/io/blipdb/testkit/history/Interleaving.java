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

    private static final long LOCK_WAIT_MILLIS = 30;

    private final List<SqlConnection> connections;
    private final List<CompletableFuture<List<String>>> answers = new ArrayList<>();

    Interleaving(List<SqlConnection> connections) {
        this.connections = connections;
        connections.forEach(_ -> answers.add(CompletableFuture.completedFuture(new ArrayList<>())));
    }

    /**
     * Runs {@code sql} after the connection's earlier statements, unless one of them ended its transaction with a
     * conflict. With {@code mayBlock}, returns after a short wait even if there is no answer yet.
     */
    void runStatement(int connectionIndex, String sql, boolean mayBlock) {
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
        (mayBlock ? next.copy().completeOnTimeout(List.of(), LOCK_WAIT_MILLIS, TimeUnit.MILLISECONDS) : next).join();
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
