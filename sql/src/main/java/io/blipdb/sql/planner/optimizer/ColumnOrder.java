package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.expression.RowValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key of a required row order. A frame slot identifies the column. */
public record ColumnOrder(int slot, boolean descending) {
    /** Returns the order of {@code keys}, or null unless all of them are plain columns. */
    static @Nullable List<ColumnOrder> fromSortKeys(List<SortKey> keys) {
        List<ColumnOrder> order = new ArrayList<>();
        for (SortKey key : keys) {
            if (!(key.expression() instanceof RowValue column)) {
                return null;
            }
            order.add(new ColumnOrder(column.index(), key.descending()));
        }
        return order;
    }
}
