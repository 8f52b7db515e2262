package io.blipdb.sql.executor.window;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.ExternalSorter;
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
        try (ExternalSorter sorter = new ExternalSorter(order, context);
                PartitionRows rows = new PartitionRows(context)) {
            input.produceRows(frame, context, () -> {
                @Nullable Object[] row = new @Nullable Object[order.getEndOffset()];
                slots.copyValues(frame, row);
                order.computeKeys(frame, context, row);
                sorter.addRow(row);
                return true;
            });
            @Nullable Object[][] firstRow = new @Nullable Object[1][];
            return sorter.visitSortedRows(row -> {
                        if (rows.getRowCount() > 0 && order.compareKeys(firstRow[0], row, partitionKeyCount) != 0) {
                            if (!producePartition(rows, frame, context, consumer)) {
                                return false;
                            }
                            rows.clearRows();
                        }
                        if (rows.getRowCount() == 0) {
                            firstRow[0] = row;
                        }
                        rows.addRow(row);
                        return true;
                    })
                    && (rows.getRowCount() == 0 || producePartition(rows, frame, context, consumer));
        }
    }

    private boolean producePartition(
            PartitionRows rows, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (Partition partition = new Partition(rows, order, slots, frame, context)) {
            return produceResults(partition, frame, consumer);
        }
    }

    private boolean produceResults(Partition partition, @Nullable Object[] frame, RowConsumer consumer) {
        List<@Nullable Object[]> results = new ArrayList<>(functions.size());
        for (WindowFunction function : functions) {
            results.add(partition.allocateResults());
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
