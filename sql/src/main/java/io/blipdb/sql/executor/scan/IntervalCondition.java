package io.blipdb.sql.executor.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.blipdb.replication.Keys;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.operator.LikePattern;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.convert.RepeatedTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restricts a column to an interval of values, possibly without some of them. */
public abstract sealed class IntervalCondition implements KeyCondition {
    private static final double TYPICAL_SELECTIVITY = 0.25;

    /** So high that an index is read only by an execution that has counted its entries. */
    private static final double WEAK_SELECTIVITY = 0.9;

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

    /** Creates {@code <>} or NOT IN. */
    public static IntervalCondition ofExclusion(List<IndexProbe> probes) {
        return new Exclusion(probes);
    }

    /** Creates a condition that admits every value, and NULL, if {@code guard} is true, and otherwise none. */
    public static IntervalCondition ofGuard(Expression guard) {
        return new Guard(guard);
    }

    /** Returns whether this is IS NOT NULL. */
    public boolean rejectsOnlyNull() {
        return this instanceof NotNull;
    }

    boolean isGuard() {
        return this instanceof Guard;
    }

    /** Returns the number of values that split the interval. */
    public int getExcludedValueCount() {
        return this instanceof Exclusion exclusion ? exclusion.probes.size() : 0;
    }

    /** Guesses the fraction of rows that the condition admits. */
    public double estimateSelectivity() {
        return this instanceof Inequality || this instanceof PatternPrefix ? TYPICAL_SELECTIVITY : WEAK_SELECTIVITY;
    }

    @Override
    public boolean rejectsNull() {
        return !(this instanceof Guard);
    }

    /** Adds the keys that {@link #computeRange} includes although they are not admitted to {@code excluded}. */
    void addExcludedRanges(
            byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context, List<KeyRange> excluded) {}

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
            RepeatedTime repeated = bound.repeatedTime();
            Object limit = repeated == null || isLower ? bound.value() : repeated.second();
            KeyRange range =
                    createHalfRange(prefix, part, limit, isLower, admitsValue(bound) || part.prefixLength() > 0);
            return isLower ? range : range.intersectWith(createNotNullRange(prefix, part));
        }

        /** Between the occurrences of a repeated time, the local times on one side of the transition are not admitted. */
        @Override
        void addExcludedRanges(
                byte[] prefix,
                KeyPart part,
                @Nullable Object[] frame,
                StatementContext context,
                List<KeyRange> excluded) {
            IndexProbe.Bound bound = probe.canBeRepeatedTime() ? probe.evaluate(frame, context) : null;
            RepeatedTime repeated = bound == null ? null : bound.repeatedTime();
            if (bound == null || repeated == null) {
                return;
            }
            Object limit = isLower ? repeated.second() : repeated.first();
            KeyRange range = createHalfRange(prefix, part, limit, !isLower, !admitsValue(bound))
                    .intersectWith(createHalfRange(prefix, part, repeated.transition(), isLower, isLower));
            if (range != null) {
                excluded.add(range);
            }
        }

        private boolean admitsValue(IndexProbe.Bound bound) {
            return bound.operandOrder() == 0 ? inclusive : (bound.operandOrder() < 0) == isLower;
        }
    }

    private static sealed class NotNull extends IntervalCondition {
        @Override
        KeyRange computeRange(byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context) {
            return createNotNullRange(prefix, part);
        }
    }

    private static final class Exclusion extends NotNull {
        private final List<IndexProbe> probes;

        Exclusion(List<IndexProbe> probes) {
            this.probes = probes;
        }

        @Override
        void addExcludedRanges(
                byte[] prefix,
                KeyPart part,
                @Nullable Object[] frame,
                StatementContext context,
                List<KeyRange> excluded) {
            for (IndexProbe probe : probes) {
                context.countWork(RowWork.BUFFERED);
                IndexProbe.Bound bound = probe.evaluate(frame, context);
                if (bound == null) {
                    excluded.add(KeyRange.ofPrefix(prefix, false));
                } else if (part.hasExactRanges()) {
                    for (Object value : bound.listEqualValues()) {
                        excluded.add(KeyRange.ofPrefix(
                                KeyRange.continueKey(prefix)
                                        .writeValue(part, value)
                                        .toByteArray(),
                                false));
                    }
                }
            }
        }
    }

    private static final class Guard extends IntervalCondition {
        private final Expression guard;

        Guard(Expression guard) {
            this.guard = guard;
        }

        @Override
        @Nullable
        KeyRange computeRange(byte[] prefix, KeyPart part, @Nullable Object[] frame, StatementContext context) {
            return guard.isTrue(frame, context) ? KeyRange.ofPrefix(prefix, false) : null;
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
