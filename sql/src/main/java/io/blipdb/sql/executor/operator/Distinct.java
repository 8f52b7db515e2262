package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.SqlType;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the first row with each key, in input order. Rows stream while their keys fit in memory. After that, the
 * {@code slots} of rows with new keys wait on disk until the input ends.
 */
public record Distinct(RowSource input, HashKey key, FrameSlots slots) implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (KeyedRows overflow = new KeyedRows(slots.size() + 1, context)) {
            return streamRows(overflow, frame, context, consumer) && replayOverflow(overflow, frame, context, consumer);
        }
    }

    private boolean streamRows(
            KeyedRows overflow, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        Set<Object> seenKeys = new HashSet<>();
        long[] overflowCount = {0};
        try (MemoryReservation memory = new MemoryReservation(context)) {
            return input.produceRows(frame, context, () -> {
                Object rowKey = key.computeGroupKey(frame, context);
                if (overflowCount[0] == 0 && !memory.shouldSpill(Fallback.DISTINCT_SPILL)) {
                    if (seenKeys.add(rowKey)) {
                        memory.reserveHashEntry(rowKey);
                        return consumer.acceptRow();
                    }
                } else if (!seenKeys.contains(rowKey)) {
                    @Nullable Object[] numberedRow = new Object[slots.size() + 1];
                    slots.copyValues(frame, numberedRow);
                    numberedRow[slots.size()] = overflowCount[0]++;
                    overflow.addRow(rowKey, numberedRow);
                }
                return true;
            });
        }
    }

    private boolean replayOverflow(
            KeyedRows overflow, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (ExternalSorter firstRows = ExternalSorter.ofKey(slots.size(), SqlType.BIGINT, context)) {
            overflow.visitRows((row, isFirstOfKey) -> {
                if (isFirstOfKey) {
                    firstRows.addRow(row);
                }
                return true;
            });
            return firstRows.replayRows(slots, frame, consumer);
        }
    }
}
