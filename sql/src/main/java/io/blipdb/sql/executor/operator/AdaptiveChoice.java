package io.blipdb.sql.executor.operator;

import com.google.common.math.LongMath;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between two equivalent sources when the planner cannot know how often they will run. The first {@code
 * switchCount} runs use {@code initial}, which has no set-up cost, and later runs use {@code amortized}.
 *
 * @param setUpCost allows an earlier switch where the set-up is cheaper than estimated
 */
public record AdaptiveChoice(
        RowSource initial, RowSource amortized, long switchCount, SetUpCost setUpCost, int counterSlot)
        implements RowSource {
    private static final int FIRST_TESTED_RUN_COUNT = 32;

    /** The true set-up cost of {@code amortized} in one execution. */
    public interface SetUpCost {
        /** Returns whether it is known to be less than the cost of {@code runCount} runs of {@code initial}. */
        boolean isLessThan(long runCount, @Nullable Object[] frame, StatementContext context);
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long runCount = frame[counterSlot] instanceof Long count ? count : 0;
        if (runCount >= switchCount) {
            return amortized.produceRows(frame, context, consumer);
        }
        boolean switchesEarly = context.isForced(Fallback.HASH_TABLE_SWITCH)
                || (runCount >= FIRST_TESTED_RUN_COUNT
                        && LongMath.isPowerOfTwo(runCount)
                        && setUpCost.isLessThan(runCount, frame, context));
        frame[counterSlot] = switchesEarly ? switchCount : runCount + 1;
        return initial.produceRows(frame, context, consumer);
    }
}
