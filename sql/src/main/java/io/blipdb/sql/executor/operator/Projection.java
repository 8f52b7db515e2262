package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions, in order, into frame slots. */
public record Projection(RowSource input, Computation[] computations) implements RowSource {
    /** One expression and the slot that receives its value. */
    public record Computation(int slot, Expression expression) {}

    /** Returns {@code input} itself if there is nothing to compute. */
    public static RowSource of(RowSource input, List<Computation> computations) {
        return computations.isEmpty() ? input : new Projection(input, computations.toArray(Computation[]::new));
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, () -> {
            long heldBytes = 0;
            for (Computation computation : computations) {
                frame[computation.slot] = computation.expression.evaluate(frame, context);
                heldBytes = context.reserveElementMemory(this, heldBytes, frame[computation.slot]);
            }
            return consumer.acceptRow();
        });
    }
}
