package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.spill.SpillFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a correlated, volatile query once, and repeats its rows until the next outer row {@linkplain #discardRows
 * discards} them.
 *
 * @param stateSlot holds the rows
 */
public record CorrelatedRows(RowSource input, FrameSlots slots, int stateSlot) implements RowSource {
    /** Makes the sources with {@code stateSlots} run their inputs again. */
    public static void discardRows(List<Integer> stateSlots, @Nullable Object[] frame) {
        for (int slot : stateSlots) {
            if (frame[slot] instanceof RowBuffer buffer) {
                buffer.close();
                frame[slot] = null;
            }
        }
    }

    /** Returns a source that discards the rows in {@code stateSlots} at each row of {@code outerRows}. */
    public static RowSource discardAtEachRow(RowSource outerRows, List<Integer> stateSlots) {
        return (frame, context, consumer) -> outerRows.produceRows(frame, context, () -> {
            discardRows(stateSlots, frame);
            return consumer.acceptRow();
        });
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        RowBuffer buffer = frame[stateSlot] instanceof RowBuffer retained ? retained : readRows(frame, context);
        frame[stateSlot] = buffer;
        SpillFile file = buffer.file;
        return slots.replayRows(buffer.rows, frame, context, consumer)
                && (file == null
                        || slots.replayRows(() -> file.readRows(0, file.getSizeBytes()), frame, context, consumer));
    }

    private RowBuffer readRows(@Nullable Object[] frame, StatementContext context) {
        RowBuffer buffer = new RowBuffer(context);
        input.produceRows(frame, context, () -> {
            buffer.addRow(slots.saveValues(frame), context);
            return true;
        });
        return buffer;
    }

    /** The first rows in memory, and the others on disk once memory is scarce. */
    private static final class RowBuffer {
        private final List<@Nullable Object[]> rows = new ArrayList<>();
        private final MemoryReservation memory;
        private @Nullable SpillFile file;

        RowBuffer(StatementContext context) {
            memory = new MemoryReservation(context);
        }

        void addRow(@Nullable Object[] row, StatementContext context) {
            if (file == null && memory.shouldSpill(Fallback.CORRELATED_ROWS_SPILL)) {
                file = context.createSpillFile();
            }
            if (file == null) {
                memory.reserveRow(row);
                rows.add(row);
            } else {
                file.appendRow(row);
            }
        }

        void close() {
            memory.releaseAll();
            if (file != null) {
                file.close();
            }
        }
    }
}
