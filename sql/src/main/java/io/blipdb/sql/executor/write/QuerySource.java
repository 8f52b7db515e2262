package io.blipdb.sql.executor.write;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.RowSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of INSERT ... SELECT. Unless they are {@link #isStreamed streamed}, the query completes before the first write.
 *
 * @param columns the targets of the query's leading columns. ON DUPLICATE KEY UPDATE reads any further ones.
 * @param sourceTypes the types from which {@code columns} convert their values
 */
public record QuerySource(
        ExecutableStatement query, List<ColumnWriter> columns, List<SqlType> sourceTypes, EvaluationOrder order)
        implements InsertSource {
    public QuerySource withOrder(EvaluationOrder newOrder) {
        return new QuerySource(query, columns, sourceTypes, newOrder);
    }

    @Override
    public Rows openRows(@Nullable Object[] frame, WriteContext context) {
        Deque<@Nullable Object[]> rows = new ArrayDeque<>();
        MemoryReservation memory = new MemoryReservation(context.getStatement());
        RowSink buffer = values -> {
            memory.reserveRow(values);
            rows.add(values.clone());
        };
        query.execute(context.getStatement(), buffer);
        return new Rows(rows.size(), RowOrigin.BULK_INSERT, row -> convertRow(rows.remove(), row, frame, context));
    }

    boolean isStreamed(StatementContext context) {
        return order == EvaluationOrder.ROW_BY_ROW
                || (order == EvaluationOrder.UNOBSERVED && context.keepsRowsAfterError());
    }

    /** Passes a reader of each row to {@code consumer}, before the query evaluates the next. */
    void streamRows(@Nullable Object[] frame, WriteContext context, Consumer<RowReader> consumer) {
        RowSink sink = values -> consumer.accept(row -> convertRow(values, row, frame, context));
        query.execute(context.getStatement(), sink);
    }

    private void convertRow(
            @Nullable Object[] values, @Nullable Object[] row, @Nullable Object[] frame, WriteContext context) {
        AttachedRow.SELECTED.attachTo(frame, values);
        for (int index = 0; index < columns.size(); index++) {
            ColumnWriter column = columns.get(index);
            row[column.getPosition()] = column.convertValue(values[index], sourceTypes.get(index), context);
        }
    }
}
