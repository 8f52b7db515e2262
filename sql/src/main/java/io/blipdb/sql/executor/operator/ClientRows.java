package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.SessionAccess;
import org.jspecify.annotations.Nullable;

/**
 * The last operator of a client's SELECT. It sets FOUND_ROWS(), which includes the rows that an offset has skipped.
 *
 * @param queryLimit the LIMIT that {@code input} applies; without one, {@code sql_select_limit} applies
 */
public record ClientRows(RowSource input, @Nullable RowLimit queryLimit) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long limit = queryLimit == null ? context.getSelectLimit() : Long.MAX_VALUE;
        Slice.Counter counter = new Slice.Counter(0, limit, consumer);
        boolean completed = counter.consumeRows(input, frame, context);
        long offset = queryLimit == null ? 0 : queryLimit.evaluateOffset(frame, context);
        // An offset skips index entries without counting them, so the number of rows is unknown if none follows it.
        context.setFoundRows(
                offset > 0 && counter.getRowCount() == 0
                        ? SessionAccess.UNKNOWN_ROW_COUNT
                        : offset + counter.getRowCount());
        return completed;
    }
}
