package io.blipdb.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Request}.
 *
 * @param values what {@link SqlGrammar} specifies for the statement
 * @param conditions all that it has raised, with {@code error} as the last
 * @param rowCount the value of ROW_COUNT() afterwards
 * @param needsResolution whether {@code error} has rolled back the transaction where MySQL would not fail
 */
public record Outcome(
        List<?> values,
        List<Condition> conditions,
        @Nullable Condition error,
        long rowCount,
        boolean needsResolution) {}
