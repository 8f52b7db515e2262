package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * LIMIT under SQL_CALC_FOUND_ROWS: it reads the whole input, whose row count becomes FOUND_ROWS().
 *
 * @param limit null if {@code sql_select_limit} applies
 */
public record CountingSlice(RowSource input, @Nullable RowLimit limit) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long offset = limit == null ? 0 : limit.evaluateOffset(frame, context);
        long end = limit == null ? context.getSelectLimit() : limit.evaluateEnd(frame, context);
        long[] rowCount = {0};
        boolean completed = input.produceRows(
                frame, context, () -> ++rowCount[0] <= offset || rowCount[0] > end || consumer.acceptRow());
        context.setFoundRows(rowCount[0]);
        return completed;
    }
}
