package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The {@code text} of an ENUM or SET that a cast to JSON still quotes instead of parsing, as for ANY_VALUE in MySQL. */
public record MemberText(Expression text) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return text.evaluate(row, context);
    }

    @Override
    public SqlType type() {
        return text.type();
    }

    @Override
    public boolean nullable() {
        return text.nullable();
    }

    @Override
    public Variability variability() {
        return text.variability();
    }

    @Override
    public Coercibility coercibility() {
        return text.coercibility();
    }
}
