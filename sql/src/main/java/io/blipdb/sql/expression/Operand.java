package io.blipdb.sql.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** An expression together with the conversion of its value to the Java type that a computation takes. */
public final class Operand<T> {
    /** Converts a value that is not NULL. */
    public interface Converter<S, T> {
        @Nullable
        T convert(S value, EvaluationContext context);
    }

    /** Combines two values that are not NULL. */
    public interface Combiner<A, B, R> {
        R combine(A first, B second, EvaluationContext context);
    }

    private final Expression expression;

    private Operand(Expression expression) {
        this.expression = expression;
    }

    public static Operand<Object> asValue(Expression expression) {
        return new Operand<>(expression);
    }

    /** Converts to a count or position. An unsigned value above the signed range becomes the largest long. */
    public static Operand<Long> asLong(Expression expression) {
        Operand<Long> operand = new Operand<>(Coercions.coerceFamily(expression, SqlType.BIGINT));
        return expression.type().unsigned() ? operand.map((value, _) -> value < 0 ? Long.MAX_VALUE : value) : operand;
    }

    /** Converts to 64 bits, whose signedness is that of the expression. */
    public static Operand<Long> asBits(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.BIGINT));
    }

    public static Operand<Double> asDouble(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.DOUBLE));
    }

    public static Operand<BigDecimal> asDecimal(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.WIDEST_DECIMAL));
    }

    public static Operand<byte[]> asBytes(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.LONGBLOB));
    }

    /** Converts to text. Under the binary collation the string is a view with one character per byte. */
    public static Operand<String> asString(Expression expression, Collation collation) {
        if (collation == Collation.BINARY) {
            return asBytes(expression).map((bytes, _) -> new String(bytes, ISO_8859_1));
        }
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.LONGTEXT.withCollation(collation)));
    }

    public static Operand<LocalDateTime> asDateTimeOrZero(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.DATETIME));
    }

    /** Converts to a date that exists in the calendar; the zero date and partial dates become NULL, and the year 0 is error 1235. */
    public static Operand<LocalDateTime> asDateTime(Expression expression) {
        return asDateTimeOrZero(expression).map((value, _) -> {
            Temporals.refuseYearZero(value.toLocalDate());
            return ZeroDates.isZero(value) ? null : value;
        });
    }

    /** Converts for an operation that MySQL also computes for a partial date, which is error 1235. The zero date becomes NULL. */
    public static Operand<LocalDateTime> asDateTimeUnlessPartial(Expression expression) {
        return asDateTimeOrZero(expression).map((value, _) -> {
            PartialDates.refusePartial(value);
            return ZeroDates.isZero(value) ? null : value;
        });
    }

    public static Operand<Duration> asTime(Expression expression) {
        return new Operand<>(Coercions.coerceFamily(expression, SqlType.TIME));
    }

    /** Combines {@code operands} into the list of their values, which is NULL if any of them is. */
    public static <T> Operand<List<T>> ofAll(List<Operand<T>> operands) {
        return collectValues(operands, false);
    }

    /** Combines {@code operands} into the list of those values that are not NULL. */
    public static <T> Operand<List<T>> ofNonNull(List<Operand<T>> operands) {
        return collectValues(operands, true);
    }

    private static <T> Operand<List<T>> collectValues(List<Operand<T>> operands, boolean skipsNull) {
        return new Operand<>(Derivation.of(SqlType.LONGTEXT)
                .withInheritedNullability()
                .build(operands.stream().map(Operand::expression).toList(), (row, context) -> {
                    List<T> values = new ArrayList<>(operands.size());
                    long sizeBytes = 0;
                    for (Operand<T> operand : operands) {
                        T value = operand.evaluate(row, context);
                        if (value != null) {
                            values.add(value);
                            sizeBytes += Values.estimateSizeBytes(value);
                            context.reserveValueMemory(operands, sizeBytes);
                        } else if (!skipsNull) {
                            return null;
                        }
                    }
                    return values;
                }));
    }

    public <R> Operand<R> map(Converter<T, R> converter) {
        return new Operand<>(Derivation.of(SqlType.LONGTEXT).apply(this, converter::convert));
    }

    /** Maps with a costly {@code converter}, which runs once per execution if the operand does not vary by row. */
    public <R> Operand<R> mapCached(Converter<T, R> converter) {
        return new Operand<>(CachedValue.cacheIfFixed(map(converter).expression));
    }

    /** Combines the values of two operands; the result is NULL if either is. */
    public <U, R> Operand<R> combineWith(Operand<U> other, BiFunction<T, U, R> combiner) {
        return new Operand<>(Derivation.of(SqlType.LONGTEXT)
                .apply(this, other, (first, second, _) -> combiner.apply(first, second)));
    }

    /** Like the other {@code combineWith}, for a {@code combiner} that reports its work or memory. */
    public <U, R> Operand<R> combineWith(Operand<U> other, Combiner<T, U, R> combiner) {
        return new Operand<>(Derivation.of(SqlType.LONGTEXT).apply(this, other, combiner::combine));
    }

    /** Replaces NULL with {@code fallback}. */
    public Operand<T> orElse(T fallback) {
        return new Operand<>(Derivation.of(SqlType.LONGTEXT)
                .build(
                        List.of(expression),
                        (row, context) -> Objects.requireNonNullElse(expression.evaluate(row, context), fallback)));
    }

    /** Returns the source of the operand's variability and nullability. Its value need not be a SQL value. */
    public Expression expression() {
        return expression;
    }

    @SuppressWarnings("unchecked") // Each factory method inserts the conversion to T.
    public @Nullable T evaluate(@Nullable Object[] row, EvaluationContext context) {
        return (T) expression.evaluate(row, context);
    }
}
