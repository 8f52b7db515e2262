package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.convert.TemporalParser;
import io.blipdb.sql.type.convert.TextFormat;
import java.time.LocalDateTime;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A placeholder of a prepared statement, or a literal lifted out of a cached statement. */
public record ParameterValue(int index, SqlType type, boolean isPlaceholder) implements Expression {
    private static final Pattern CARRYING_FRACTION = Pattern.compile("\\.9{6}[5-9]");

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = context.getParameter(index);
        context.countRead(value);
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
                ? normalizeIsoText(operand, _ -> true)
                : operand;
    }

    /** Replaces each value of {@code operand} that passes {@code filter} and is a date with a T by the standard text of that DATETIME. */
    public static Expression normalizeIsoText(Expression operand, Predicate<String> filter) {
        return Derivation.of(operand.type()).apply(Operand.asValue(operand), (value, context) -> {
            String text = (String) value;
            if (!text.contains("T") || !filter.test(text)) {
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

    @Override
    public Variability variability() {
        return Variability.PARAMETER;
    }

    @Override
    public Coercibility coercibility() {
        // A string cannot hold malformed text, so any result that contains it is binary and has no collation.
        return type.equals(SqlType.MALFORMED_TEXT) ? Coercibility.NONE : Coercibility.LITERAL.adjustTo(type);
    }
}
