package io.blipdb.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A recursive common table expression. {@code anchor} and {@code step} write {@code slots}, and {@code step} reads the
 * rows of the previous iteration through a {@link WorkingTable}.
 *
 * @param distinctKey removes duplicates, or null for UNION ALL
 * @param maximumDepth the value of {@code cte_max_recursion_depth}
 */
public record RecursiveUnion(
        RowSource anchor,
        RowSource step,
        FrameSlots slots,
        @Nullable HashKey distinctKey,
        Expression maximumDepth,
        int stateSlot)
        implements RowSource {
    private record Iteration(List<@Nullable Object[]> rows, MemoryReservation memory) {}

    /** Converts a value of the step to its column's type. As in MySQL, a value that does not fit is an error. */
    public record AssignedValue(Expression value, ColumnAssigner assigner) implements Expression {
        @Override
        public SqlType type() {
            return assigner.type();
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
            Object result = value.evaluate(frame, context);
            return ((StatementContext) context).callStrictly(() -> {
                if (result != null && type().kind() == TypeKind.NULL) {
                    // MySQL stores the column of a bare NULL as BINARY(0), which holds only the empty string.
                    new ColumnAssigner(assigner.columnName(), SqlType.ofVarbinary(0))
                            .assign(result, value.type(), 1, context);
                    throw SqlException.unsupported("a value for the column '" + assigner.columnName()
                            + "' of a recursive query whose anchor is NULL; use CAST(NULL AS type) in the anchor");
                }
                return assigner.assign(result, value.type(), 1, context);
            });
        }
    }

    /** Produces the rows of the previous iteration into its own {@code slots}. */
    public record WorkingTable(FrameSlots slots, int stateSlot) implements RowSource {
        @Override
        public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
            Iteration previous = (Iteration) requireNonNull(frame[stateSlot]);
            return slots.replayRows(previous.rows, frame, context, consumer);
        }
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        long depthLimit = (Long) requireNonNull(maximumDepth.evaluate(frame, context));
        Set<Object> seenKeys = new HashSet<>();
        Iteration previous = new Iteration(List.of(), new MemoryReservation(context));
        try (MemoryReservation keyMemory = new MemoryReservation(context)) {
            for (long depth = 0; depth <= depthLimit; depth++) {
                Iteration current = new Iteration(new ArrayList<>(), new MemoryReservation(context));
                frame[stateSlot] = previous;
                boolean completed = (depth == 0 ? anchor : step).produceRows(frame, context, () -> {
                    if (distinctKey != null) {
                        Object key = distinctKey.computeGroupKey(frame, context);
                        if (!seenKeys.add(key)) {
                            return true;
                        }
                        keyMemory.reserveHashEntry(key);
                    }
                    current.rows.add(slots.saveValues(frame));
                    current.memory.reserveRow(current.rows.getLast());
                    return consumer.acceptRow();
                });
                previous.memory.releaseAll();
                if (!completed || current.rows.isEmpty()) {
                    current.memory.releaseAll();
                    return completed;
                }
                previous = current;
            }
        }
        throw new SqlException(ErrorCode.CTE_MAX_RECURSION_DEPTH, depthLimit + 1);
    }
}
