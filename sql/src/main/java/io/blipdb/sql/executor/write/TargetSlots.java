package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.StoredRow;
import org.jspecify.annotations.Nullable;

/** The frame slots of the current row of a table that a statement changes. Each alias of a table has its own. */
public record TargetSlots(Table table, String alias, int keySlot, int valueSlot) {
    private static final long BUFFERED_ROW_BYTES = 128;
    private static final long BUFFERED_VALUE_BYTES = 48;

    /** Returns the primary key of the current row, or null if an outer join found none. */
    byte @Nullable [] getKey(@Nullable Object[] frame) {
        return (byte[]) frame[keySlot];
    }

    /** Returns the encoded current row, or null if an outer join found none. */
    byte @Nullable [] getStoredValue(@Nullable Object[] frame) {
        return (byte[]) frame[valueSlot];
    }

    /** Reads a row that the statement's scan has already locked and certified. */
    static byte[] readLockedValue(byte[] key, StatementContext context) {
        byte[] value = requireNonNull(context.getTransaction().getUncertified(key));
        context.chargeStoredRow(value.length);
        return value;
    }

    /** Decodes the current row, and charges the statement for keeping it. */
    StoredRow bufferRow(@Nullable Object[] frame, StatementContext context) {
        byte[] key = requireNonNull(getKey(frame));
        byte[] value = getStoredValue(frame);
        if (value == null) {
            // The scan has read only the start of this large row.
            value = readLockedValue(key, context);
        }
        @Nullable Object[] row = table.getLayout().decodeRow(value);
        context.getMemoryAccount().reserve(BUFFERED_ROW_BYTES + value.length + BUFFERED_VALUE_BYTES * row.length);
        return new StoredRow(key, row);
    }
}
