package io.blipdb.sql.type.convert;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Assignment to numeric columns. Outside strict mode, a value out of range becomes the nearest one in range. */
final class NumericAssignment {

    private NumericAssignment() {}

    static long toInteger(AssignedValue assigned) {
        BigDecimal exact = switch (assigned.value()) {
            case Double number -> new BigDecimal(Math.rint(number));
            case JsonValue.Numeric number
            when number.family() == TypeFamily.DOUBLE ->
                new BigDecimal(Math.rint(number.value().doubleValue()));
            case Object value
            when assigned.source().isTemporal() ->
                NumericConversions.toDecimal(
                        TemporalConversions.roundToSeconds(value), assigned.source(), assigned.context());
            default -> readNumber(assigned, "integer");
        };
        // MySQL rejects a negative DECIMAL for an unsigned column even if it rounds to zero.
        boolean isNegativeDecimal =
                assigned.target().unsigned() && assigned.value() instanceof BigDecimal && exact.signum() < 0;
        return clampToRange(
                        assigned,
                        NumericRange.of(assigned.target()),
                        isNegativeDecimal ? exact : exact.setScale(0, RoundingMode.HALF_UP))
                .longValue();
    }

    static long toYear(AssignedValue assigned) {
        if (assigned.source().isTemporal()) {
            return checkYear(
                    assigned,
                    PartialDates.getYear(requireNonNull(TemporalConversions.toDateTime(
                                    assigned.value(), assigned.source(), assigned.context()))
                            .toLocalDate()));
        }
        boolean isNegative = assigned.value() instanceof BigDecimal number && number.signum() < 0;
        RoundingMode rounding =
                assigned.value() instanceof Double || isNegative ? RoundingMode.FLOOR : RoundingMode.HALF_UP;
        long year = NumericRange.BIGINT
                .clamp(readNumber(assigned, "integer"))
                .setScale(0, rounding)
                .longValue();
        boolean isZeroYear = year == 0
                && !(assigned.value() instanceof String text
                        && NumericPrefix.parseNumber(text).isPresent()
                        && text.length() != 4);
        return checkYear(
                assigned, year >= 0 && year < 100 && !isZeroYear ? Temporals.expandTwoDigitYear((int) year) : year);
    }

    static long toBits(AssignedValue assigned) {
        BigDecimal number = switch (assigned.value()) {
            case BigDecimal exact ->
                clampToRange(assigned, NumericRange.BIGINT_UNSIGNED, exact).setScale(0, RoundingMode.HALF_UP);
            case Number bits -> NumericConversions.toDecimal(bits.longValue(), true);
            default ->
                new BigDecimal(new BigInteger(
                        1, Conversions.toBytes(assigned.value(), assigned.source(), assigned.context())));
        };
        NumericRange range = NumericRange.of(assigned.target());
        if (!range.contains(number)) {
            assigned.reportCondition(ErrorCode.DATA_TOO_LONG);
        }
        return range.clamp(number).longValue();
    }

    static BigDecimal toDecimal(AssignedValue assigned) {
        BigDecimal exact = readNumber(assigned, "decimal");
        BigDecimal rounded = exact.setScale(assigned.target().scale(), RoundingMode.HALF_UP);
        if (exact.signum() < 0 && assigned.target().unsigned()) {
            return clampToRange(assigned, NumericRange.of(assigned.target()), exact);
        }
        if (!NumericRange.containsDecimal(assigned.target(), rounded)) {
            return clampToRange(assigned, NumericRange.of(assigned.target()), rounded);
        }
        if (rounded.compareTo(exact) != 0) {
            assigned.addTruncationNote();
        }
        return rounded;
    }

    static double toFloatingPoint(AssignedValue assigned) {
        SqlType target = assigned.target();
        double number = assigned.value() instanceof Double given
                ? given
                : readNumber(assigned, "double").doubleValue();
        if (number == 0
                && assigned.source().isString()
                && assigned.getText().stripLeading().startsWith("-")) {
            number = -0.0;
        }
        double maximum = target.kind() == TypeKind.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE;
        if (target.scale() < SqlType.FLOATING_SCALE) {
            double factor = Math.pow(10, target.scale());
            maximum = Math.min(maximum, Math.pow(10, (double) (target.length() - target.scale())) - 1 / factor);
            number = NumericConversions.roundFraction(number, target.scale());
        }
        double clamped = Math.clamp(number, target.unsigned() ? 0 : -maximum, maximum);
        if (clamped != number) {
            assigned.reportCondition(ErrorCode.WARN_DATA_OUT_OF_RANGE);
        }
        // As in MySQL, negative zero is kept unless the value is rounded to a scale.
        double stored = number == 0 && !target.isScaledFloat() ? number : clamped + 0.0;
        return target.kind() == TypeKind.FLOAT ? (float) stored : stored;
    }

    private static long checkYear(AssignedValue assigned, long year) {
        if (!Temporals.isValidYearValue(year)) {
            assigned.reportCondition(ErrorCode.WARN_DATA_OUT_OF_RANGE);
            return 0;
        }
        return year;
    }

    private static BigDecimal clampToRange(AssignedValue assigned, NumericRange range, BigDecimal number) {
        if (!range.contains(number)) {
            assigned.reportCondition(ErrorCode.WARN_DATA_OUT_OF_RANGE);
        }
        return range.clamp(number);
    }

    private static BigDecimal readNumber(AssignedValue assigned, String typeName) {
        if (assigned.source().isBinaryLiteral() && ((byte[]) assigned.value()).length > Long.BYTES) {
            assigned.reportCondition(ErrorCode.WARN_DATA_OUT_OF_RANGE);
            return NumericRange.BIGINT_UNSIGNED.maximum();
        }
        if (!NumericConversions.isText(assigned.value(), assigned.source())) {
            return NumericConversions.toDecimal(assigned.value(), assigned.source(), assigned.context());
        }
        NumericPrefix prefix = NumericPrefix.parseNumber(assigned.getText());
        if (!prefix.isPresent() || !prefix.isComplete()) {
            reportMalformedNumber(assigned, prefix, typeName);
        }
        return prefix.value();
    }

    private static void reportMalformedNumber(AssignedValue assigned, NumericPrefix prefix, String typeName) {
        SqlType target = assigned.target();
        if (prefix.isPresent()
                ? target.kind() == TypeKind.DECIMAL && assigned.context().isStrict()
                : target.family() != TypeFamily.DOUBLE) {
            assigned.reportIncorrectValue(ErrorCode.TRUNCATED_WRONG_VALUE_FOR_FIELD, typeName);
            return;
        }
        // For an integer column, MySQL reports only the range if that is exceeded too.
        long number = NumericRange.BIGINT.clamp(prefix.value()).longValue();
        boolean isOutOfRange = target.kind() == TypeKind.YEAR
                ? number < 0 || (number >= 100 && !Temporals.isValidYearValue(number))
                : target.isInteger() && !NumericRange.of(target).contains(prefix.value());
        if (target.kind() == TypeKind.DECIMAL) {
            assigned.addTruncationNote();
        } else if (!isOutOfRange) {
            assigned.reportCondition(ErrorCode.WARN_DATA_TRUNCATED);
        }
    }
}
