package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The three-valued conjunction ({@code all}) or disjunction of {@code comparison} over the rows of {@code source}. */
public record QuantifiedSubquery(RowSource source, Expression comparison, boolean all) implements Expression {
    @Override
    public SqlType type() {
        return SqlType.PREDICATE;
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        Long decisiveValue = all ? 0L : 1L;
        boolean[] sawUnknown = {false};
        boolean undecided = source.produceRows(frame, (StatementContext) context, () -> {
            Object value = comparison.evaluate(frame, context);
            sawUnknown[0] |= value == null;
            return !decisiveValue.equals(value);
        });
        if (!undecided) {
            return decisiveValue;
        }
        return sawUnknown[0] ? null : 1 - decisiveValue;
    }
}
