package io.blipdb.sql.session.program;

import io.blipdb.program.Condition;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement of a stored program has produced.
 *
 * @param conditions its notes and warnings, and then any {@code error}
 * @param needsResolution see {@link io.blipdb.program.Outcome#needsResolution}
 */
public record StatementResult(
        List<ResultColumn> columns,
        List<@Nullable Object[]> rows,
        List<Condition> conditions,
        @Nullable Condition error,
        long rowCount,
        boolean needsResolution) {
    public static final StatementResult EMPTY = new StatementResult(List.of(), List.of(), List.of(), null, 0);

    public StatementResult(
            List<ResultColumn> columns,
            List<@Nullable Object[]> rows,
            List<Condition> conditions,
            @Nullable Condition error,
            long rowCount) {
        this(columns, rows, conditions, error, rowCount, false);
    }

    public static StatementResult ofError(SqlException error) {
        Condition condition = ProgramException.toCondition(error);
        return new StatementResult(List.of(), List.of(), List.of(condition), condition, -1);
    }

    List<TypedValue> getTypedRow(@Nullable Object[] row) {
        List<TypedValue> values = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            values.add(new TypedValue(columns.get(index).type(), row[index]));
        }
        return values;
    }
}
