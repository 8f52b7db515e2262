package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the input to the rows that can decide an ordering comparison with ANY or ALL: the least, the greatest and one
 * whose {@code value} is NULL.
 */
public record ExtremeRows(RowSource input, Expression value, FrameSlots slots) implements RowSource {
    private static final int MAXIMUM_VALUE_COUNT = 2;

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        TreeMap<Object, @Nullable Object[]> extremes = new TreeMap<>(Values.getComparator(value.type()));
        input.produceRows(frame, context, () -> {
            Object rowValue = value.evaluate(frame, context);
            if (rowValue != null) {
                extremes.put(rowValue, slots.saveValues(frame));
                if (extremes.size() > MAXIMUM_VALUE_COUNT) {
                    extremes.remove(extremes.higherKey(extremes.firstKey()));
                }
            } else if (rows.isEmpty()) {
                rows.add(slots.saveValues(frame));
            }
            return true;
        });
        rows.addAll(extremes.values());
        return slots.replayRows(rows, frame, context, consumer);
    }
}
