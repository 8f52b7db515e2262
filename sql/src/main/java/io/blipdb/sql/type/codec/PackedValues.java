package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** Maps the values of fixed-size types to longs of the same order, which both keys and rows store. */
final class PackedValues {
    private static final int MAX_PACKED_DECIMAL_PRECISION = 18;
    private static final int MICRO_BITS = 20;
    private static final int TIME_OF_DAY_BITS = MICRO_BITS + 17;

    private PackedValues() {}

    static boolean isPackable(SqlType type) {
        return switch (type.family()) {
            case DECIMAL -> type.length() <= MAX_PACKED_DECIMAL_PRECISION;
            case STRING -> type.hasMembers();
            case BINARY, JSON -> false;
            default -> true;
        };
    }

    /** Returns whether packed values are ordered as unsigned numbers. */
    static boolean isUnsigned(SqlType type) {
        return type.kind() == TypeKind.SET || (type.unsigned() && type.family() == TypeFamily.INTEGER);
    }

    static long packValue(SqlType type, Object value) {
        return switch (type.family()) {
            case INTEGER -> (Long) value;
            case DECIMAL -> ((BigDecimal) value).scaleByPowerOfTen(type.scale()).longValueExact();
            case DOUBLE -> flipNegativeMagnitude(Double.doubleToRawLongBits((Double) value));
            case STRING -> Members.toNumber(type, (String) value);
            case DATE -> PartialDates.packDate((LocalDate) value);
            case TIME -> Temporals.toMicros((Duration) value);
            case DATETIME -> packDateTime((LocalDateTime) value);
            case TIMESTAMP -> Temporals.toMicros((Instant) value);
            case NULL, BINARY, JSON -> throw new IllegalArgumentException("type is not packable: " + type);
        };
    }

    static Object unpackValue(SqlType type, long packed) {
        return switch (type.family()) {
            case INTEGER -> packed;
            case DECIMAL -> BigDecimal.valueOf(packed, type.scale());
            case DOUBLE -> Double.longBitsToDouble(flipNegativeMagnitude(packed));
            case STRING -> Members.fromNumber(type, packed);
            case DATE -> PartialDates.unpackDate((int) packed);
            case TIME -> Temporals.toTime(packed);
            case DATETIME -> unpackDateTime(packed);
            case TIMESTAMP -> Temporals.toInstant(packed);
            case NULL, BINARY, JSON -> throw new IllegalArgumentException("type is not packable: " + type);
        };
    }

    /** Converts between the sign and magnitude of IEEE 754 and two's complement order. */
    private static long flipNegativeMagnitude(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static long packDateTime(LocalDateTime value) {
        int clock = (value.getHour() << 12) | (value.getMinute() << 6) | value.getSecond();
        return ((long) PartialDates.packDate(value.toLocalDate()) << TIME_OF_DAY_BITS)
                | ((long) clock << MICRO_BITS)
                | Temporals.getMicroOfSecond(value);
    }

    private static LocalDateTime unpackDateTime(long packed) {
        int clock = (int) (packed >> MICRO_BITS);
        int micros = (int) packed & ((1 << MICRO_BITS) - 1);
        return PartialDates.unpackDate((int) (packed >> TIME_OF_DAY_BITS))
                .atTime((clock >> 12) & 31, (clock >> 6) & 63, clock & 63, micros * Temporals.NANOS_PER_MICRO);
    }
}
