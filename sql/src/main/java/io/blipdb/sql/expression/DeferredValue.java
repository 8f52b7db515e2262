package io.blipdb.sql.expression;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.type.SqlType;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A parameter value whose conversion to {@code type} needs the executing statement, for its warnings or settings.
 *
 * @param hasOriginalFields whether {@code type} is temporal, and the conversion neither adds nor drops a field
 */
public record DeferredValue(
        SqlType type, Function<EvaluationContext, @Nullable Object> conversion, boolean hasOriginalFields) {
    public DeferredValue(SqlType type, Function<EvaluationContext, @Nullable Object> conversion) {
        this(type, conversion, false);
    }

    /** Returns a value that throws {@code refusal} when it is read, unless its conversion fails first. */
    public DeferredValue refuseAs(RefusedOperands refusal) {
        return new DeferredValue(type, context -> {
            var _ = conversion.apply(context);
            throw refusal.createError();
        });
    }
}
