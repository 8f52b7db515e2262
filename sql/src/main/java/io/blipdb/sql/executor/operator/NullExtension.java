package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** The inner side of an outer join: produces one row of NULLs if its input has no row. */
public record NullExtension(RowSource input, FrameSlots slots) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        boolean[] matched = {false};
        boolean completed = input.produceRows(frame, context, () -> {
            matched[0] = true;
            return consumer.acceptRow();
        });
        if (matched[0]) {
            return completed;
        }
        slots.clearValues(frame);
        return consumer.acceptRow();
    }
}
