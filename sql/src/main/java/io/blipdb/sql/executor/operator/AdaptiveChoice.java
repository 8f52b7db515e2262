package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between two equivalent sources when the planner cannot know how often they will run. The first {@code
 * switchCount} runs use {@code initial}, which has no set-up cost, and later runs use {@code amortized}.
 */
public record AdaptiveChoice(RowSource initial, RowSource amortized, long switchCount, int counterSlot)
        implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long runCount = frame[counterSlot] instanceof Long count ? count : 0;
        if (runCount >= switchCount) {
            return amortized.produceRows(frame, context, consumer);
        }
        frame[counterSlot] = runCount + 1;
        return initial.produceRows(frame, context, consumer);
    }
}
