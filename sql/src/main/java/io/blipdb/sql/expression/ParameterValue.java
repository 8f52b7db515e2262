package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A placeholder of a prepared statement, or a literal lifted out of a cached statement. */
public record ParameterValue(int index, SqlType type, boolean isPlaceholder) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = context.getParameter(index);
        return value instanceof DeferredValue deferred ? deferred.conversion().apply(context) : value;
    }

    @Override
    public Variability variability() {
        return Variability.PARAMETER;
    }

    @Override
    public Coercibility coercibility() {
        return Coercibility.LITERAL.adjustTo(type);
    }
}
