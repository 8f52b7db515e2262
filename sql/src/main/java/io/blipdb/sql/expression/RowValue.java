package io.blipdb.sql.expression;

import com.google.common.collect.Comparators;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The element at {@code index} of the row: a column, or the result of an aggregate or window function.
 *
 * @param lazyValue computes the element if the row does not hold it yet
 */
public record RowValue(
        int index,
        SqlType type,
        boolean nullable,
        Coercibility coercibility,
        @Nullable LazyValue lazyValue) implements Expression {
    public RowValue {
        coercibility = coercibility.adjustTo(type);
    }

    public RowValue(int index, SqlType type, boolean nullable) {
        this(index, type, nullable, Coercibility.IMPLICIT, null);
    }

    /** Returns this value as the result of a function of {@code arguments}, whose strongest coercibility its text takes. */
    public RowValue inheritCoercibility(List<Expression> arguments) {
        Coercibility strongest = Comparators.min(Collations.findResultCoercibility(arguments), Coercibility.LITERAL);
        return type.isString() ? new RowValue(index, type, nullable, strongest, lazyValue) : this;
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        if (lazyValue != null) {
            lazyValue.computeIfPending(index, row, context);
        }
        Object value = row[index];
        context.countRead(value);
        return value;
    }
}
