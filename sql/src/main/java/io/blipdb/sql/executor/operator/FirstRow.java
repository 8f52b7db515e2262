package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Produces the first row of {@code input}, and reads no further. */
public record FirstRow(RowSource input) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> false) || consumer.acceptRow();
    }
}
