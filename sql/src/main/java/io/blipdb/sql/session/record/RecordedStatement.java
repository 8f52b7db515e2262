package io.blipdb.sql.session.record;

import io.blipdb.sql.session.plan.StatementSource;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a transaction's record.
 *
 * @param sql the text of the whole request
 * @param preparedSource the prepared statement with its parameters, or null for a text request
 */
public record RecordedStatement(String sql, @Nullable StatementSource preparedSource, StatementTrace trace) {}
