package io.blipdb.bench.application;

import io.blipdb.bench.client.Queries;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * One client's connection. Each {@code sql} is a format string.
 *
 * @param index the number of the client, from 0
 */
record Terminal(int index, Statement statement) {
    /** Returns the number of affected rows, or -1 for a query. */
    @SuppressWarnings("AnnotateFormatMethod")
    long execute(String sql, Object... arguments) throws SQLException {
        statement.execute(String.format(Locale.ROOT, sql, arguments));
        return statement.getUpdateCount();
    }

    /** See {@link Queries#queryNumber}. */
    long queryNumber(String sql, Object... arguments) throws SQLException {
        return queryNumbers(sql, arguments).stream().findFirst().orElse(0L);
    }

    /** Returns the first column of each row. */
    List<Long> queryNumbers(String sql, Object... arguments) throws SQLException {
        execute(sql, arguments);
        List<Long> numbers = new ArrayList<>();
        try (ResultSet rows = statement.getResultSet()) {
            while (rows.next()) {
                numbers.add(rows.getLong(1));
            }
        }
        return numbers;
    }
}
