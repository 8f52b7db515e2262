package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The element at {@code index} of the row: a column, or the result of an aggregate or window function. */
public record RowValue(int index, SqlType type, boolean nullable) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return row[index];
    }
}
