package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A row that ON DUPLICATE KEY UPDATE can read beside the existing one. Each is one slot at the end of the frame. */
public enum AttachedRow {
    /** The row that was rejected as a duplicate. */
    INSERTED,
    /** The row of the query of INSERT ... SELECT. */
    SELECTED;

    private static final int SLOT_COUNT = values().length;

    static @Nullable Object[] createFrame(int plannedSlotCount) {
        return new Object[plannedSlotCount + SLOT_COUNT];
    }

    void attachTo(@Nullable Object[] frame, @Nullable Object[] row) {
        frame[getSlot(frame)] = row;
    }

    public Expression bindColumn(int position, SqlType type) {
        return new ColumnValue(this, position, type);
    }

    private int getSlot(@Nullable Object[] frame) {
        return frame.length - 1 - ordinal();
    }

    private record ColumnValue(AttachedRow source, int position, SqlType type) implements Expression {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
            return ((Object[]) requireNonNull(frame[source.getSlot(frame)]))[position];
        }
    }
}
