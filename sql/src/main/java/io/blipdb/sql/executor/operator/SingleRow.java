package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Produces one row with no columns: the input of a SELECT without FROM. */
public record SingleRow() implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        context.countComparisons(1);
        return consumer.acceptRow();
    }
}
