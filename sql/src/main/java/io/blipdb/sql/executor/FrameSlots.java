package io.blipdb.sql.executor;

import io.blipdb.sql.expression.RowValue;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list of frame slots that an operator saves and restores together. */
public record FrameSlots(int[] indexes) {
    public static FrameSlots of(BitSet slots) {
        return new FrameSlots(slots.stream().toArray());
    }

    public static FrameSlots ofColumns(List<RowValue> columns) {
        return new FrameSlots(columns.stream().mapToInt(RowValue::index).toArray());
    }

    public int size() {
        return indexes.length;
    }

    /** Returns a copy of the values in these slots. */
    public @Nullable Object[] saveValues(@Nullable Object[] frame) {
        @Nullable Object[] values = new @Nullable Object[indexes.length];
        copyValues(frame, values);
        return values;
    }

    /** Copies the values in these slots to the start of {@code target}. */
    public void copyValues(@Nullable Object[] frame, @Nullable Object[] target) {
        for (int position = 0; position < indexes.length; position++) {
            target[position] = frame[indexes[position]];
        }
    }

    /** Copies the leading elements of {@code values} to these slots. */
    public void restoreValues(@Nullable Object[] values, @Nullable Object[] frame) {
        for (int position = 0; position < indexes.length; position++) {
            frame[indexes[position]] = values[position];
        }
    }

    public void clearValues(@Nullable Object[] frame) {
        for (int index : indexes) {
            frame[index] = null;
        }
    }

    /** Restores each of {@code rows} and passes it to {@code consumer}. Returns false if the consumer stopped. */
    public boolean replayRows(
            Iterable<@Nullable Object[]> rows,
            @Nullable Object[] frame,
            StatementContext context,
            RowConsumer consumer) {
        for (@Nullable Object[] row : rows) {
            context.countWork(RowWork.BUFFERED);
            restoreValues(row, frame);
            if (!consumer.acceptRow()) {
                return false;
            }
        }
        return true;
    }
}
