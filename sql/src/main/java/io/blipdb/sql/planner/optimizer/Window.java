package io.blipdb.sql.planner.optimizer;

import com.google.common.primitives.Ints;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.RowOrder;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.executor.window.WindowEvaluation;
import io.blipdb.sql.executor.window.WindowFunction;
import io.blipdb.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The window functions of a query block that share {@code partitionKeys} and {@code orderKeys}, by result slot.
 *
 * @param dependsOnRowOrder whether one of them tells apart the rows that have equal keys
 */
public record Window(
        List<Expression> partitionKeys,
        List<SortKey> orderKeys,
        Map<Integer, WindowFunction> functions,
        boolean dependsOnRowOrder) {
    RowSource createOperator(RowSource input, FrameSlots inputSlots) {
        List<SortKey> keys = new ArrayList<>();
        partitionKeys.forEach(key -> keys.add(new SortKey(key, false)));
        keys.addAll(orderKeys);
        return new WindowEvaluation(
                input,
                inputSlots,
                new RowOrder(keys, inputSlots.size()),
                partitionKeys.size(),
                List.copyOf(functions.values()),
                Ints.toArray(functions.keySet()));
    }
}
