package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.function.aggregate.Accumulator;
import org.jspecify.annotations.Nullable;

/** The first row and the accumulators of one group. */
final class GroupState {
    private static final long ACCUMULATOR_BYTES = 64;

    private final GroupLayout layout;
    private final @Nullable Object[] firstRow;
    private final Accumulator[] accumulators;
    private boolean hasGrown;

    /** Starts an empty group that is represented by the row in {@code frame}. */
    GroupState(GroupLayout layout, @Nullable Object[] frame, MemoryReservation memory) {
        this.layout = layout;
        this.firstRow = layout.inputSlots().saveValues(frame);
        this.accumulators = new Accumulator[layout.aggregates().size()];
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = layout.aggregates().get(index).createAccumulator();
        }
        memory.reserveRow(firstRow);
        memory.reserveBytes((accumulators.length + 1) * ACCUMULATOR_BYTES);
    }

    void addRow(@Nullable Object[] frame, StatementContext context, MemoryReservation memory) {
        context.countComparisons(accumulators.length);
        hasGrown = false;
        for (Accumulator accumulator : accumulators) {
            long retainedBytes = accumulator.addRow(frame, context);
            if (retainedBytes > 0) {
                hasGrown = true;
                memory.reserveBytes(retainedBytes);
            }
        }
    }

    /** Returns whether an accumulator has retained a value of the last row. */
    boolean hasGrown() {
        return hasGrown;
    }

    /** Writes the group's first row and its aggregate results to {@code frame}. */
    void writeResults(@Nullable Object[] frame, StatementContext context) {
        layout.inputSlots().restoreValues(firstRow, frame);
        long heldBytes = 0;
        for (int index = 0; index < accumulators.length; index++) {
            Object result = accumulators[index].getResult(context);
            heldBytes = context.reserveElementMemory(layout, heldBytes, result);
            frame[layout.resultSlots()[index]] = result;
        }
    }
}
