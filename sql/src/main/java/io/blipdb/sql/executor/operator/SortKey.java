package io.blipdb.sql.executor.operator;

import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Values;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One expression of ORDER BY. */
public record SortKey(Expression expression, boolean descending) {
    public Comparator<@Nullable Object> createComparator() {
        Comparator<@Nullable Object> ascending = Values.getComparator(expression.type());
        return descending ? ascending.reversed() : ascending;
    }
}
