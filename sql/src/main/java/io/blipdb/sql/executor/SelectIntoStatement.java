package io.blipdb.sql.executor;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.TypedValue;
import java.util.ArrayList;
import java.util.List;

/** {@code SELECT ... INTO @a, @b}: assigns the only row of {@code query} to user variables. */
public record SelectIntoStatement(ExecutableStatement query, List<String> variableNames)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return query.getKind();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        List<TypedValue> values = new ArrayList<>();
        query.execute(context, (RowSink) row -> {
            if (!values.isEmpty()) {
                throw new SqlException(ErrorCode.TOO_MANY_ROWS);
            }
            query.getResultColumns().forEach(column -> values.add(new TypedValue(column.type(), row[values.size()])));
        });
        for (int index = 0; index < values.size(); index++) {
            context.getSession().setUserVariable(variableNames.get(index), values.get(index));
        }
        int rowCount = values.isEmpty() ? 0 : 1;
        if (rowCount == 0) {
            context.addWarning(ErrorCode.SP_FETCH_NO_DATA, ErrorCode.SP_FETCH_NO_DATA.formatMessage());
        }
        sink.setUpdateResult(rowCount, rowCount, 0, "");
    }
}
