package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MariaDB's RETURNING: one result row for each row that is written or deleted. Without the clause it has no columns. */
public record ReturningClause(List<ResultColumn> columns, List<Expression> values, int frameOffset) {
    public static final ReturningClause NONE = new ReturningClause(List.of(), List.of(), 0);

    void addRow(@Nullable Object[] tableRow, int frameSize, StatementContext context, ResultSink sink) {
        if (values.isEmpty()) {
            return;
        }
        @Nullable Object[] frame = new Object[frameSize];
        System.arraycopy(tableRow, 0, frame, frameOffset, tableRow.length);
        @Nullable Object[] resultRow = new Object[values.size()];
        for (int index = 0; index < resultRow.length; index++) {
            resultRow[index] = values.get(index).evaluate(frame, context);
        }
        sink.addRow(resultRow);
    }
}
