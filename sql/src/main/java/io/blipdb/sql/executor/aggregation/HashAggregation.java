package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.HashKey;
import io.blipdb.sql.executor.operator.MemoryReservation;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** GROUP BY over unordered input. Groups are produced in the order of their first rows. */
public record HashAggregation(RowSource input, HashKey key, GroupLayout layout) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Map<Object, GroupState> groups = new LinkedHashMap<>();
        try (MemoryReservation memory = new MemoryReservation(context)) {
            input.produceRows(frame, context, () -> {
                Object rowKey = key.computeGroupKey(frame, context);
                GroupState group = groups.get(rowKey);
                if (group == null) {
                    memory.reserveHashEntry(rowKey);
                    group = new GroupState(layout, frame, memory);
                    groups.put(rowKey, group);
                }
                group.addRow(frame, context, memory);
                return true;
            });
            for (GroupState group : groups.values()) {
                context.countWork(RowWork.BUFFERED);
                group.writeResults(frame, context);
                if (!consumer.acceptRow()) {
                    return false;
                }
            }
            return true;
        }
    }
}
