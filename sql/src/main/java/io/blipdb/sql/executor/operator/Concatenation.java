package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** UNION ALL of inputs that write the same slots. */
public record Concatenation(List<RowSource> inputs) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        for (RowSource input : inputs) {
            context.countWork(RowWork.BUFFERED);
            if (!input.produceRows(frame, context, consumer)) {
                return false;
            }
        }
        return true;
    }
}
