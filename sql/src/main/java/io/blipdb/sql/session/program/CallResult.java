package io.blipdb.sql.session.program;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.record.ResponseDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement has done of a CALL.
 *
 * @param error the condition that no handler has taken. The writes before it remain.
 * @param suspension null if the call has ended
 */
public record CallResult(
        List<BufferedResultSet> resultSets,
        @Nullable SqlException error,
        @Nullable Suspension suspension,
        boolean hasUsedData) {
    /** How the statement at {@code position} has to run. */
    public enum Continuation {
        /** As a statement of its own. */
        STANDALONE,
        /** With those that follow it, on a new snapshot, or without one if the position is stepwise. */
        SEGMENT,
        /** The same, and in a transaction that commits with them although {@code autocommit} is off. */
        AUTOCOMMIT_SEGMENT,
        /** It is a nested CALL whose arguments have been evaluated, and the only frame of the position is its procedure. */
        NESTED_CALL
    }

    public record Suspension(Continuation continuation, CallPosition position) {}

    /** Adds what the client, or the rest of the call, learns from this result. */
    public void addTo(ResponseDigest digest) {
        for (BufferedResultSet resultSet : resultSets) {
            digest.addColumns(resultSet.description());
            resultSet.rows().forEach(row -> digest.addRow(row, row.length));
        }
        if (error != null) {
            digest.addError(error);
        }
        if (suspension != null) {
            digest.addRow(new @Nullable Object[] {suspension.position().rowCount()}, 1);
            suspension.position().stack().describeState(value -> digest.addRow(new @Nullable Object[] {value}, 1));
        }
    }
}
