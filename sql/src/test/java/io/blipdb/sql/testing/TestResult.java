package io.blipdb.sql.testing;

import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.session.UpdateResult;
import java.util.List;

/**
 * The answer to one statement.
 *
 * @param rows each value as the text protocol sends it, with null for SQL NULL
 */
public record TestResult(List<ResultColumn> columns, List<List<String>> rows, UpdateResult update) {}
