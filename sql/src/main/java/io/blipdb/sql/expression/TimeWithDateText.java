package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A TIME whose conversion to a string is {@code text}, which can have a date. MySQL's {@code ADDTIME(?, time)} is one. */
public record TimeWithDateText(Expression time, Expression text) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return time.evaluate(row, context);
    }

    @Override
    public SqlType type() {
        return time.type();
    }

    @Override
    public Variability variability() {
        return time.variability();
    }

    @Override
    public Coercibility coercibility() {
        return time.coercibility();
    }
}
