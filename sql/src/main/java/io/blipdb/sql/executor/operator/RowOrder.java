package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares buffered rows, whose sort keys are computed once and stored from {@code offset} on. */
public final class RowOrder implements Comparator<@Nullable Object[]> {
    private final Expression[] expressions;
    private final List<Comparator<@Nullable Object>> comparators = new ArrayList<>();
    private final int offset;

    public RowOrder(List<SortKey> keys, int offset) {
        this.expressions = keys.stream().map(SortKey::expression).toArray(Expression[]::new);
        this.offset = offset;
        for (SortKey key : keys) {

            comparators.add(key.createComparator());
        }
    }

    /** Returns the index that follows the last sort key in a buffered row. */
    public int getEndOffset() {
        return offset + expressions.length;
    }

    /** Evaluates the sort keys on {@code frame} into {@code row}. */
    public void computeKeys(@Nullable Object[] frame, StatementContext context, @Nullable Object[] row) {
        for (int index = 0; index < expressions.length; index++) {
            row[offset + index] = expressions[index].evaluate(frame, context);
        }
    }

    /** Sorts {@code rows} stably, and remains killable meanwhile. */
    public void sortRows(List<@Nullable Object[]> rows, StatementContext context) {
        int[] comparisonCount = {0};
        rows.sort((left, right) -> {
            if (++comparisonCount[0] % 16 == 0) {
                context.countExaminedRow();
            }
            return compare(left, right);
        });
    }

    @Override
    public int compare(@Nullable Object[] left, @Nullable Object[] right) {
        return compareKeys(left, right, expressions.length);
    }

    /** Compares the first {@code keyCount} keys. */
    public int compareKeys(@Nullable Object[] left, @Nullable Object[] right, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            int order = comparators.get(index).compare(left[offset + index], right[offset + index]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
