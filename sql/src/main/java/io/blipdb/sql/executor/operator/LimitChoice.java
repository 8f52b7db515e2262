package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/** Chooses between two equivalent sources by the number of rows that {@code limit} needs in this execution. */
public record LimitChoice(RowLimit limit, long maximumRowCount, RowSource ifSmall, RowSource ifLarge)
        implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        boolean isSmall = limit.evaluateEnd(frame, context) <= maximumRowCount;
        return (isSmall != context.isForced(Fallback.LIMIT_ALTERNATIVE) ? ifSmall : ifLarge)
                .produceRows(frame, context, consumer);
    }
}
