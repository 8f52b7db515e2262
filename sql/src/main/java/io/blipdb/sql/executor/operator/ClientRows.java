package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** The last operator of a client's SELECT. It sets FOUND_ROWS(), and may apply {@code sql_select_limit}. */
public record ClientRows(RowSource input, boolean appliesSelectLimit) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long limit = appliesSelectLimit ? context.getSelectLimit() : Long.MAX_VALUE;
        Slice.Counter counter = new Slice.Counter(0, limit, consumer);
        boolean completed = counter.consumeRows(input, frame, context);
        context.setFoundRows(counter.getRowCount());
        return completed;
    }
}
