package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes on the first row with each key, without waiting for the end of the input. */
public record Distinct(RowSource input, HashKey key) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Set<Object> seenKeys = new HashSet<>();
        try (MemoryReservation memory = new MemoryReservation(context)) {
            return input.produceRows(frame, context, () -> {
                Object rowKey = key.computeGroupKey(frame, context);
                if (!seenKeys.add(rowKey)) {
                    return true;
                }
                memory.reserveHashEntry(rowKey);
                return consumer.acceptRow();
            });
        }
    }
}
