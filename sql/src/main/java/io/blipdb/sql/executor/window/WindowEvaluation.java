package io.blipdb.sql.executor.window;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.executor.operator.RowOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the window functions that share one PARTITION BY and ORDER BY.
 *
 * @param order the partition keys followed by the order keys
 * @param resultSlots the slot of each of {@code functions}
 */
public record WindowEvaluation(
        RowSource input,
        FrameSlots slots,
        RowOrder order,
        int partitionKeyCount,
        List<WindowFunction> functions,
        int[] resultSlots)
        implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (MemoryReservation memory = new MemoryReservation(context)) {
            List<@Nullable Object[]> rows = readSortedRows(frame, context, memory);
            int start = 0;
            for (int end = 1; end <= rows.size(); end++) {
                if (end == rows.size() || order.compareKeys(rows.get(start), rows.get(end), partitionKeyCount) != 0) {
                    try (Partition partition = new Partition(rows.subList(start, end), order, slots, frame, context)) {
                        if (!producePartition(partition, frame, consumer)) {
                            return false;
                        }
                    }
                    start = end;
                }
            }
            return true;
        }
    }

    private List<@Nullable Object[]> readSortedRows(
            @Nullable Object[] frame, StatementContext context, MemoryReservation memory) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        input.produceRows(frame, context, () -> {
            @Nullable Object[] row = new @Nullable Object[order.getEndOffset()];
            slots.copyValues(frame, row);
            order.computeKeys(frame, context, row);
            memory.reserveRow(row);
            return rows.add(row);
        });
        order.sortRows(rows, context);
        return rows;
    }

    private boolean producePartition(Partition partition, @Nullable Object[] frame, RowConsumer consumer) {
        List<@Nullable Object[]> results = new ArrayList<>(functions.size());
        for (WindowFunction function : functions) {
            results.add(new @Nullable Object[partition.size()]);
            function.computeResults(partition, results.getLast());
        }
        for (int rowIndex = 0; rowIndex < partition.size(); rowIndex++) {
            partition.loadRow(rowIndex);
            for (int index = 0; index < resultSlots.length; index++) {
                frame[resultSlots[index]] = results.get(index)[rowIndex];
            }
            if (!consumer.acceptRow()) {
                return false;
            }
        }
        return true;
    }
}
