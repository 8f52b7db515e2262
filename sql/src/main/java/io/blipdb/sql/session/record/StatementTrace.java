package io.blipdb.sql.session.record;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.StatementInputs.Input;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nondeterministic inputs of one executed statement, and the 128-bit digest of its response.
 *
 * @param offset the start of the statement in the text of its request
 * @param time the value of NOW(), or null if the statement did not use it
 * @param transientError an error that says nothing about the data, such as a lock wait timeout. The statement had no
 *     effect, so a replay repeats the error instead of executing it.
 */
public record StatementTrace(
        int offset,
        long digestHigh,
        long digestLow,
        @Nullable Instant time,
        List<Input> inputs,
        @Nullable SqlException transientError) {
    public boolean hasSameResponse(StatementTrace other) {
        return digestHigh == other.digestHigh && digestLow == other.digestLow;
    }
}
