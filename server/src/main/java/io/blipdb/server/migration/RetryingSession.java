package io.blipdb.server.migration;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A writer of the cluster that outlasts the failure of a node. A router closes a session that is in a schema statement, a
 * large request or a half-sent result, so a failed request runs again on a new connection.
 */
final class RetryingSession implements Session, AutoCloseable {
    /** A conflict, and a node that is cut off. Neither has committed anything. */
    private static final ImmutableSet<Integer> REPEATABLE_ERRORS = ImmutableSet.of(1213, 1047);

    private static final String CONNECTION_ERROR_CLASS = "08";
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final Connector cluster;
    private @Nullable Connection connection;
    private boolean isRepeating;

    RetryingSession(Connector cluster) {
        this.cluster = cluster;
    }

    /** Commits the open transaction. A lost connection leaves its outcome unknown, so that error is not repeatable. */
    static void commitTransaction(Connection connection) throws SQLException {
        try {
            Queries.executeStatement(connection, "COMMIT");
        } catch (SQLException error) {
            throw REPEATABLE_ERRORS.contains(error.getErrorCode())
                    ? error
                    : new SQLException("COMMIT failed with " + Finding.formatError(error), error);
        }
    }

    @CanIgnoreReturnValue
    @Override
    public <T> T executeRequest(Request<T> request) throws SQLException {
        isRepeating = false;
        for (Stopwatch sinceFirstError = Stopwatch.createUnstarted(); ; isRepeating = true) {
            try {
                if (connection == null) {
                    connection = cluster.openWriter();
                }
                return request.execute(connection);
            } catch (SQLException error) {
                if (sinceFirstError.elapsed().compareTo(getTimeout(error)) >= 0) {
                    throw error;
                }
                if (!isRepeating) {
                    sinceFirstError.start();
                }
                close();
                Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            }
        }
    }

    /** Returns whether an earlier attempt of the current request has failed, and may have taken effect. */
    boolean isRepeating() {
        return isRepeating;
    }

    private static Duration getTimeout(SQLException error) {
        if (REPEATABLE_ERRORS.contains(error.getErrorCode())) {
            return RETRY_TIMEOUT;
        }
        return String.valueOf(error.getSQLState()).startsWith(CONNECTION_ERROR_CLASS)
                ? RECONNECT_TIMEOUT
                : Duration.ZERO;
    }

    @Override
    public void close() throws SQLException {
        Connection closedConnection = connection;
        connection = null;
        if (closedConnection != null) {
            closedConnection.close();
        }
    }
}
