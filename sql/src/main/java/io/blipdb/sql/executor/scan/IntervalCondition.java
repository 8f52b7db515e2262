package io.blipdb.sql.executor.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.blipdb.replication.Keys;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.LikePattern;
import io.blipdb.sql.type.codec.KeyPart;
import org.jspecify.annotations.Nullable;

/** Restricts a column to an interval of values that are not NULL. */
public abstract sealed class IntervalCondition implements KeyCondition {
    /** Creates {@code >} or {@code >=} if {@code isLower}, and otherwise {@code <} or {@code <=}. */
    public static IntervalCondition ofBound(IndexProbe probe, boolean isLower, boolean inclusive) {
        return new Inequality(probe, isLower, inclusive);
    }

    public static IntervalCondition ofNotNull() {
        return new NotNull();
    }

    /** Creates LIKE with the default escape character. {@code pattern} has the column's type family and collation. */
    public static IntervalCondition ofPattern(Expression pattern) {
        return new PatternPrefix(pattern);
    }

    /** Returns the admitted keys among those in which {@code part} follows {@code prefix}, or null for none. */
    abstract @Nullable KeyRange computeRange(
            byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context);

    /** Returns the keys whose value is above {@code value} if {@code isLower}, and otherwise below it. */
    private static KeyRange createHalfRange(
            byte[] prefix, KeyPart part, @Nullable Object value, boolean isLower, boolean inclusive) {
        byte[] key = KeyRange.continueKey(prefix).writeValue(part, value).toByteArray();
        return isLower != part.descending()
                ? new KeyRange(inclusive ? key : Keys.getPrefixEnd(key), Keys.getPrefixEnd(prefix), false)
                : new KeyRange(prefix, inclusive ? Keys.getPrefixEnd(key) : key, false);
    }

    private static KeyRange createNotNullRange(byte[] prefix, KeyPart part) {
        return createHalfRange(prefix, part, null, true, false);
    }

    private static final class Inequality extends IntervalCondition {
        private final IndexProbe probe;
        private final boolean isLower;
        private final boolean inclusive;

        Inequality(IndexProbe probe, boolean isLower, boolean inclusive) {
            this.probe = probe;
            this.isLower = isLower;
            this.inclusive = inclusive;
        }

        @Override
        @Nullable
        KeyRange computeRange(byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context) {
            IndexProbe.Bound bound = probe.evaluate(frame, context);
            if (bound == null) {
                return null;
            }
            boolean admitsValue = bound.operandOrder() == 0 ? inclusive : (bound.operandOrder() < 0) == isLower;
            KeyRange range =
                    createHalfRange(prefix, part, bound.value(), isLower, admitsValue || part.prefixLength() > 0);
            return isLower ? range : range.intersectWith(createNotNullRange(prefix, part));
        }
    }

    private static final class NotNull extends IntervalCondition {
        @Override
        KeyRange computeRange(byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context) {
            return createNotNullRange(prefix, part);
        }
    }

    private static final class PatternPrefix extends IntervalCondition {

        private final Expression pattern;

        PatternPrefix(Expression pattern) {
            this.pattern = pattern;
        }

        @Override
        @Nullable
        KeyRange computeRange(byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context) {
            Object value = pattern.evaluate(frame, context);
            if (value == null) {
                return null;
            }
            Object literalPrefix = value instanceof byte[] bytes
                    ? getLiteralPrefix(new String(bytes, ISO_8859_1)).getBytes(ISO_8859_1)
                    : getLiteralPrefix((String) value);
            return KeyRange.ofPrefix(
                    KeyRange.continueKey(prefix)
                            .writeStringPrefix(part, literalPrefix)
                            .toByteArray(),
                    false);
        }

        private static String getLiteralPrefix(String text) {
            return LikePattern.getLiteralPrefix(text, LikePattern.DEFAULT_ESCAPE);
        }
    }
}
