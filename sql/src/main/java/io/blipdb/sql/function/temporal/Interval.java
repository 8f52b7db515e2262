package io.blipdb.sql.function.temporal;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.parser.tree.IntervalUnit;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import java.math.RoundingMode;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The amount of an INTERVAL expression, in its smallest unit: months or microseconds. */
record Interval(long amount, ChronoUnit unit) {
    private static final List<ChronoUnit> FIELDS = List.of(
            ChronoUnit.YEARS,
            ChronoUnit.MONTHS,
            ChronoUnit.WEEKS,
            ChronoUnit.DAYS,
            ChronoUnit.HOURS,
            ChronoUnit.MINUTES,
            ChronoUnit.SECONDS,
            ChronoUnit.MICROS);
    private static final Splitter NUMBER_SPLITTER = Splitter.on(
                    CharMatcher.inRange('0', '9').negate())
            .omitEmptyStrings()
            .limit(FIELDS.size() + 1);
    static final int MONTHS_PER_QUARTER = 3;

    /** Returns the fields that {@code unit} spans, largest first. A quarter is counted in months. */
    static List<ChronoUnit> getFields(IntervalUnit unit) {
        List<Integer> limits = Splitter.on('_')
                .splitToStream(unit.name())
                .map(name -> FIELDS.indexOf(
                        switch (name) {
                            case "MICROSECOND" -> ChronoUnit.MICROS;
                            case "QUARTER" -> ChronoUnit.MONTHS;
                            default -> ChronoUnit.valueOf(name + "S");
                        }))
                .toList();
        return FIELDS.subList(limits.getFirst(), limits.getLast() + 1);
    }

    static Operand<Interval> asOperand(Expression amount, IntervalUnit unit) {
        List<ChronoUnit> fields = getFields(unit);
        if (fields.size() > 1) {
            return Operand.asString(amount, Collation.DEFAULT).mapCached((text, _) -> parseFields(text, fields));
        }
        if (unit == IntervalUnit.SECOND && !amount.type().isInteger()) {
            return Operand.asDecimal(amount)
                    .map((seconds, _) -> new Interval(
                            TemporalOperands.toMicros(seconds.setScale(SqlType.MAX_TEMPORAL_SCALE, RoundingMode.DOWN)),
                            ChronoUnit.MICROS));
        }
        Interval step = ofField(fields.getFirst()).multiplyBy(unit == IntervalUnit.QUARTER ? MONTHS_PER_QUARTER : 1);
        return Operand.asLong(amount).map((count, _) -> step.multiplyBy(count));
    }

    /** Parses text such as {@code '1 10:30'}. If it has fewer numbers than {@code fields}, the largest are omitted. */
    private static @Nullable Interval parseFields(String text, List<ChronoUnit> fields) {
        List<String> numbers = NUMBER_SPLITTER.splitToList(text);
        if (numbers.size() > fields.size()) {
            return null;
        }
        long total = 0;
        for (int i = 0; i < numbers.size(); i++) {
            ChronoUnit field = fields.get(fields.size() - numbers.size() + i);
            Long count = Longs.tryParse(
                    field == ChronoUnit.MICROS
                            ? Strings.padEnd(numbers.get(i), SqlType.MAX_TEMPORAL_SCALE, '0')
                            : numbers.get(i));
            total = LongMath.saturatedAdd(
                    total, ofField(field).multiplyBy(count == null ? Long.MAX_VALUE : count).amount);
        }
        return new Interval(text.stripLeading().startsWith("-") ? -total : total, ofField(fields.getLast()).unit);
    }

    private static Interval ofField(ChronoUnit field) {
        return switch (field) {
            case YEARS -> new Interval(12, ChronoUnit.MONTHS);
            case MONTHS -> new Interval(1, ChronoUnit.MONTHS);
            default -> new Interval(Temporals.toMicros(field.getDuration()), ChronoUnit.MICROS);
        };
    }

    Interval multiplyBy(long factor) {
        return new Interval(LongMath.saturatedMultiply(amount, factor), unit);
    }
}
