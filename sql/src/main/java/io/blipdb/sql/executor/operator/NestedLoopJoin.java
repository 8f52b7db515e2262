package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Runs {@code inner} for each row of {@code outer}. The inner side is an index lookup, a hash lookup or a scan. */
public record NestedLoopJoin(RowSource outer, RowSource inner) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return outer.produceRows(frame, context, () -> inner.produceRows(frame, context, consumer));
    }
}
