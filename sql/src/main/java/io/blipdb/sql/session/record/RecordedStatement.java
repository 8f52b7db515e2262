package io.blipdb.sql.session.record;

import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.plan.StatementSource;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a transaction's record.
 *
 * @param text the text of the whole request
 * @param preparedSource the prepared statement with its parameters, or null for a text request
 * @param isStepwise whether it is a CALL that only evaluates its arguments, and leaves the procedure to later statements
 */
public record RecordedStatement(
        RequestText text, @Nullable StatementSource preparedSource, boolean isStepwise, StatementTrace trace) {}
