package io.blipdb.sql.executor.window;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.executor.operator.RowOrder;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.aggregate.Accumulator;
import io.blipdb.sql.function.aggregate.InvertibleAccumulator;
import io.blipdb.sql.type.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one window partition. Rows with equal ORDER BY keys are peers. */
public final class Partition implements AutoCloseable {
    /** The bounds of a row's peers and of its frame. */
    private static final long BOUND_BYTES_PER_ROW = 4 * Integer.BYTES;

    /** A reference and a boxed number. */
    private static final long MIN_RESULT_BYTES = 32;

    private final MemoryReservation resultMemory;
    private final PartitionRows rows;
    private final FrameSlots slots;
    private final @Nullable Object[] frame;
    private final StatementContext context;
    private final int[] peerStarts;
    private final int[] peerEnds;

    Partition(
            PartitionRows rows, RowOrder order, FrameSlots slots, @Nullable Object[] frame, StatementContext context) {
        this.rows = rows;
        this.slots = slots;
        this.frame = frame;
        this.context = context;
        this.resultMemory = new MemoryReservation(context);
        resultMemory.reserveBytes(BOUND_BYTES_PER_ROW * rows.getRowCount());
        this.peerStarts = new int[rows.getRowCount()];
        this.peerEnds = new int[rows.getRowCount()];
        int start = 0;
        for (int end = 1; end <= rows.getRowCount(); end++) {
            if (end == rows.getRowCount() || order.compare(rows.getRow(start), rows.getRow(end)) != 0) {
                Arrays.fill(peerStarts, start, end, start);
                Arrays.fill(peerEnds, start, end, end);
                start = end;
            }
        }
    }

    int size() {
        return rows.getRowCount();
    }

    @Nullable
    Object[] allocateResults() {
        resultMemory.reserveBytes(MIN_RESULT_BYTES * size());
        return new @Nullable Object[size()];
    }

    int getPeerStart(int rowIndex) {
        return peerStarts[rowIndex];
    }

    /** Returns the index that follows the last peer of the row. */
    int getPeerEnd(int rowIndex) {
        return peerEnds[rowIndex];
    }

    @Nullable
    Object evaluateAt(int rowIndex, Expression expression) {
        loadRow(rowIndex);
        return expression.evaluate(frame, context);
    }

    /** Adds the rows from {@code start} to {@code end} (exclusive) and returns the result so far. */
    @Nullable
    Object accumulateRows(int start, int end, Accumulator accumulator) {
        for (int rowIndex = start; rowIndex < end; rowIndex++) {
            loadRow(rowIndex);
            accumulator.addRow(frame, context);
        }
        Object result = accumulator.getResult(context);
        resultMemory.reserveBytes(Math.max(0, Values.estimateSizeBytes(result) - MIN_RESULT_BYTES));
        return result;
    }

    void removeRows(int start, int end, InvertibleAccumulator accumulator) {
        for (int rowIndex = start; rowIndex < end; rowIndex++) {
            loadRow(rowIndex);
            accumulator.removeRow(frame, context);
        }
    }

    /** Evaluates a constant {@code argument} that must be an integer of at least {@code minimum}. */
    long evaluateCount(Expression argument, int minimum, String functionName) {
        if (evaluateAt(0, argument) instanceof Long count && count >= minimum) {
            return Math.min(count, Integer.MAX_VALUE);
        }
        throw new SqlException(ErrorCode.WRONG_ARGUMENTS, functionName);
    }

    @Override
    public void close() {
        resultMemory.close();
    }

    void loadRow(int rowIndex) {
        context.countWork(RowWork.BUFFERED);
        slots.restoreValues(rows.getRow(rowIndex), frame);
    }
}
