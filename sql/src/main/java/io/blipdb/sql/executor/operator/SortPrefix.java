package io.blipdb.sql.executor.operator;

import com.google.common.primitives.Longs;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps values to 64-bit numbers in the same order. Different values can have the same number. */
final class SortPrefix {
    private SortPrefix() {}

    static long computePrefix(SqlType type, @Nullable Object value) {
        return switch (value) {
            case null -> Long.MIN_VALUE;
            case Long number when type.unsigned() && number < 0 -> Long.MAX_VALUE;
            case Number number -> encodeNumber(number.doubleValue());
            case String text
            when !type.hasMembers() -> encodeBytes(type.collation().createLeadingSortKey(text, Long.BYTES));
            case byte[] bytes -> encodeBytes(bytes);
            case LocalDate date -> encodeNumber(PartialDates.packDate(date));
            case LocalDateTime dateTime ->
                encodeNumber(PartialDates.packDate(dateTime.toLocalDate()) * 86_400.0
                        + dateTime.toLocalTime().toSecondOfDay());
            case Instant instant -> encodeNumber((double) instant.getEpochSecond());
            default -> 0;
        };
    }

    /** A double has its significant digits in its high bits, which are the ones that the sort keeps. */
    private static long encodeNumber(double number) {
        // Adding zero turns negative zero into zero.
        long bits = Double.doubleToLongBits(number + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static long encodeBytes(byte[] bytes) {
        return Longs.fromByteArray(Arrays.copyOf(bytes, Long.BYTES)) ^ Long.MIN_VALUE;
    }
}
