package io.blipdb.sql.expression;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.type.SqlType;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A parameter value whose conversion to {@code type} needs the executing statement, for its warnings or settings. */
public record DeferredValue(SqlType type, Function<EvaluationContext, @Nullable Object> conversion) {
    /** Returns a value that throws {@code refusal} when it is read, unless its conversion fails first. */
    public DeferredValue refuseAs(RefusedOperands refusal) {
        return new DeferredValue(type, context -> {
            var _ = conversion.apply(context);
            throw refusal.createError();
        });
    }
}
