package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a source from committing until it is closed. */
final class SourceLock implements AutoCloseable {
    /** The source's writers queue behind the lock's request for this long. */
    private static final int WAIT_TIMEOUT_SECONDS = 5;

    /** The end of the source's binary log. */
    record Position(String file, long offset) {
        /** Returns null if the source has no binary log. */
        static @Nullable Position readPosition(Connection source) throws SQLException {
            Map<String, String> status = Queries.queryRecord(
                    source, Queries.isMariaDb(source) ? "SHOW MASTER STATUS" : "SHOW BINARY LOG STATUS");
            return status.isEmpty()
                    ? null
                    : new Position(
                            status.getOrDefault("file", ""), Long.parseLong(status.getOrDefault("position", "")));
        }
    }

    private final Connection connection;

    SourceLock(Connector source) throws SQLException {
        connection = source.openReader();
        try {
            // If this process hangs, the server ends the idle session and with it the lock.
            executeStatement(
                    connection,
                    "SET lock_wait_timeout = %d, wait_timeout = %d"
                            .formatted(WAIT_TIMEOUT_SECONDS, 4 * WAIT_TIMEOUT_SECONDS));
            executeStatement(connection, "FLUSH TABLES WITH READ LOCK");
        } catch (SQLException error) {
            connection.close();
            throw new SQLException(
                    "cannot pause the source's writes for a snapshot, which needs RELOAD and no long statement: "
                            + Finding.formatError(error),
                    error);
        }
    }

    /** Returns null if the source has no binary log. Throws if the lock was lost. */
    @Nullable
    Position readPosition() throws SQLException {
        return Position.readPosition(connection);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
