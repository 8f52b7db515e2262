package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import org.jspecify.annotations.Nullable;

/** The current value of a user variable, converted to {@code type}. */
public record UserVariableValue(String name, SqlType type) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        TypedValue current = context.getSession().getUserVariable(name);
        context.reserveValueMemory(this, Values.estimateSizeBytes(current.value()));
        return Conversions.convert(current.value(), current.type(), type, context);
    }

    @Override
    public Variability variability() {
        return Variability.STATEMENT;
    }

    @Override
    public Coercibility coercibility() {
        return Coercibility.IMPLICIT.adjustTo(type);
    }
}
