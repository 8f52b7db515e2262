package io.blipdb.sql.metadata;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A SHOW statement: its result columns, and the function that computes its rows. */
record ShowPlan(Kind kind, List<ResultColumn> columns, BiConsumer<StatementContext, RowList> producer)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return kind;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return columns;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        RowList rows = new RowList();
        producer.accept(context, rows);
        for (@Nullable Object[] row : rows.getRows()) {
            sink.addRow(row);
        }
    }
}
