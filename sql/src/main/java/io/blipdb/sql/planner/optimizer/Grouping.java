package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.aggregation.GroupLayout;
import io.blipdb.sql.executor.aggregation.SortedAggregation;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.aggregate.Aggregate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The GROUP BY clause and the aggregates of a query block.
 *
 * @param rollup the slots of WITH ROLLUP, or null
 * @param readsFirstRow whether any column is used outside the aggregates
 * @param dependsOnRowOrder whether such a column can differ within a group, or an aggregate lists its rows
 */
public record Grouping(
        List<Expression> keys,
        List<Result> results,
        SortedAggregation.@Nullable Rollup rollup,
        boolean readsFirstRow,
        boolean dependsOnRowOrder) {
    /**
     * One aggregate and the slot of its result.
     *
     * @param extremeOrder for MIN or MAX, the order whose first row that is not NULL has the result; otherwise null
     * @param isRowCount whether the aggregate is equivalent to COUNT(*)
     * @param distinctArguments the arguments of COUNT, SUM or AVG with DISTINCT; otherwise empty
     */
    public record Result(
            Aggregate aggregate,
            int slot,
            @Nullable SortKey extremeOrder,
            boolean isRowCount,
            List<Expression> distinctArguments) {}

    /** Adds the slots that grouping writes to {@code slots}. */
    void collectSlots(BitSet slots) {
        results.forEach(result -> slots.set(result.slot));
        if (rollup != null) {
            Arrays.stream(rollup.keySlots()).forEach(slots::set);
            slots.set(rollup.levelSlot());
        }
    }

    /** Returns whether the block needs only the number of its joined rows. */
    boolean isRowCount() {
        return keys.isEmpty()
                && !readsFirstRow
                && results.size() == 1
                && results.getFirst().isRowCount();
    }

    GroupLayout createLayout(FrameSlots inputSlots) {
        return new GroupLayout(
                inputSlots,
                results.stream().map(Result::aggregate).toList(),
                results.stream().mapToInt(Result::slot).toArray());
    }
}
