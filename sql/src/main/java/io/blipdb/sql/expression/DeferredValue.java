package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A parameter value whose conversion to {@code type} needs the executing statement, for its warnings or settings.
 *
 * @param original the number or string from which a date or time is converted; a date without a time is YYYYMMDD
 * @param isValid whether {@code original} is a valid value of {@code type}
 */
public record DeferredValue(
        SqlType type,
        Function<EvaluationContext, @Nullable Object> conversion,
        @Nullable Object original,
        boolean isValid) {
    public DeferredValue(SqlType type, Function<EvaluationContext, @Nullable Object> conversion) {
        this(type, conversion, null, true);
    }

    /** Returns {@link #original} if a reader of {@code target} converts that instead of the date or time, or else null. */
    @Nullable
    Object findOriginal(SqlType target) {
        return !isValid || (original instanceof Number && target.isNumeric()) ? original : null;
    }
}
