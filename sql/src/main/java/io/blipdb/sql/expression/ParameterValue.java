package io.blipdb.sql.expression;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.TemporalParser;
import io.blipdb.sql.type.convert.TextFormat;
import java.time.LocalDateTime;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A placeholder of a prepared statement, or a literal lifted out of a cached statement. */
public record ParameterValue(int index, SqlType type, boolean isPlaceholder) implements Expression {
    private static final Pattern CARRYING_FRACTION = Pattern.compile("\\.9{6}[5-9]");

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = context.getParameter(index);
        return value instanceof DeferredValue deferred ? deferred.conversion().apply(context) : value;
    }

    public static boolean isPlaceholder(Expression operand) {
        return operand instanceof ParameterValue parameter && parameter.isPlaceholder;
    }

    /**
     * Returns {@code operand} for a function that takes a date or a time. MySQL reads a text placeholder as a date first,
     * so a T can precede its time of day, unlike in other text.
     */
    public static Expression normalizeIsoDateTime(Expression operand) {
        return isPlaceholder(operand) && operand.type().family() == TypeFamily.STRING
                ? normalizeIsoText(operand)
                : operand;
    }

    /** Replaces each value of the text {@code operand} that is a date with a T by the standard text of that DATETIME. */
    public static Expression normalizeIsoText(Expression operand) {
        return Derivation.of(operand.type()).apply(Operand.asValue(operand), (value, context) -> {
            String text = (String) value;
            if (!text.contains("T")) {
                return text;
            }
            // MySQL ignores the UTC offset if the fraction rounds up to a second.
            TemporalParser.Result<LocalDateTime> parsed =
                    TemporalParser.parseZonedDateTime(text, context.getTimeZone());
            if (parsed != null && CARRYING_FRACTION.matcher(text).find()) {
                parsed = TemporalParser.parseDateTime(TemporalParser.removeOffset(text.strip()));
            }
            return parsed == null || parsed.isTruncated()
                    ? text
                    : TextFormat.formatValue(
                            SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE), parsed.value(), context.getTimeZone());
        });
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
