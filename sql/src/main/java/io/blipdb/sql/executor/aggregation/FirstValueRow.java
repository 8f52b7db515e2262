package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Produces the first row whose {@code slot} is not NULL and reads no further: MIN or MAX of an ordered input. */
public record FirstValueRow(RowSource input, int slot) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> frame[slot] == null) || consumer.acceptRow();
    }
}
