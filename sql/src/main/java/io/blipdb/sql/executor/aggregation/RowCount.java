package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** COUNT(*) without GROUP BY, which an index scan answers without decoding its entries. */
public record RowCount(RowSource input, int resultSlot) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        frame[resultSlot] = input.countRows(frame, context);
        return consumer.acceptRow();
    }
}
