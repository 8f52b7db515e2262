package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A value that is known when the statement is planned. */
public record Constant(@Nullable Object value, SqlType type) implements Expression {
    public static final Constant NULL = new Constant(null, SqlType.NULL);
    public static final Constant TRUE = new Constant(1L, SqlType.PREDICATE);

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        context.countRead(value);
        return value;
    }

    @Override
    public boolean nullable() {
        return value == null;
    }

    @Override
    public Variability variability() {
        return Variability.CONSTANT;
    }

    @Override
    public Coercibility coercibility() {
        return Coercibility.LITERAL.adjustTo(type);
    }
}
