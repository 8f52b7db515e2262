package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stable sort. Under a LIMIT it retains only a small multiple of the rows that the limit needs. */
public final class Sort implements RowSource {
    private static final int MINIMUM_SURPLUS_ROW_COUNT = 64;

    private final RowSource input;
    private final RowOrder order;
    private final FrameSlots slots;
    private final @Nullable RowLimit limit;

    /** Creates a sort that restores {@code slots} for each row. The caller still has to apply {@code limit}. */
    public Sort(RowSource input, List<SortKey> keys, FrameSlots slots, @Nullable RowLimit limit) {
        this.input = input;
        this.order = new RowOrder(keys, slots.size());
        this.slots = slots;
        this.limit = limit;
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (ExternalSorter sorter = new ExternalSorter(order, context)) {
            input.produceRows(frame, context, new Buffer(frame, context, sorter));
            return sorter.replayRows(slots, frame, consumer);
        }
    }

    private final class Buffer implements RowConsumer {

        private final @Nullable Object[] frame;
        private final StatementContext context;
        private final ExternalSorter sorter;
        private final long neededRowCount;
        private @Nullable Object @Nullable [] lastNeededRow;

        Buffer(@Nullable Object[] frame, StatementContext context, ExternalSorter sorter) {
            this.frame = frame;
            this.context = context;
            this.sorter = sorter;
            this.neededRowCount = limit == null ? Long.MAX_VALUE : Math.max(1, limit.evaluateEnd(frame, context));
        }

        @Override
        public boolean acceptRow() {
            @Nullable Object[] row = new @Nullable Object[order.getEndOffset()];
            order.computeKeys(frame, context, row);
            if (lastNeededRow == null || order.compare(row, lastNeededRow) < 0) {
                slots.copyValues(frame, row);
                sorter.addRow(row);
                long surplusRowCount = sorter.getBufferedRowCount() - neededRowCount;
                if (surplusRowCount >= Math.max(neededRowCount, MINIMUM_SURPLUS_ROW_COUNT)
                        || (surplusRowCount > 0 && context.isForced(Fallback.SORT_TRUNCATION))) {
                    lastNeededRow = sorter.retainFirstRows((int) neededRowCount);
                }
            }
            return true;
        }
    }
}
