package io.blipdb.sql.expression;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A placeholder of a prepared statement, or a literal lifted out of a cached statement. */
public record ParameterValue(int index, SqlType type, boolean isPlaceholder) implements Expression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = context.getParameter(index);
        return value instanceof DeferredValue deferred ? deferred.conversion().apply(context) : value;
    }

    /** Converts this date or time to {@code target}, starting from {@link DeferredValue#findOriginal} if there is one. */
    Expression convertOriginal(SqlType target) {
        return Derivation.of(target).withNullable(true).build(List.of(this), (row, context) -> {
            Object original = context.getParameter(index) instanceof DeferredValue deferred
                    ? deferred.findOriginal(target)
                    : null;
            return original == null
                    ? Conversions.convert(evaluate(row, context), type, target, context)
                    : Conversions.convert(original, Values.inferType(original, Collation.DEFAULT), target, context);
        });
    }

    @Override
    public Variability variability() {
        return Variability.PARAMETER;
    }

    @Override
    public Coercibility coercibility() {
        // A string cannot hold malformed text, so the result of mixing that with a column is binary.
        return type.equals(SqlType.MALFORMED_TEXT) ? Coercibility.IMPLICIT : Coercibility.LITERAL.adjustTo(type);
    }
}
