package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregation without GROUP BY: exactly one row, even for an empty input. */
public record ScalarAggregation(RowSource input, GroupLayout layout) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        List<GroupState> groups = new ArrayList<>(1);
        try (MemoryReservation memory = new MemoryReservation(context)) {
            input.produceRows(frame, context, () -> {
                if (groups.isEmpty()) {
                    groups.add(new GroupState(layout, frame, memory));
                }
                groups.getFirst().addRow(frame, context, memory);
                return true;
            });
            if (groups.isEmpty()) {
                layout.inputSlots().clearValues(frame);
                groups.add(new GroupState(layout, frame, memory));
            }
            groups.getFirst().writeResults(frame, context);
        }
        return consumer.acceptRow();
    }
}
