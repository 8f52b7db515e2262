package io.blipdb.binlog.changestream.format;

import com.google.common.math.LongMath;
import io.blipdb.sql.type.PartialDates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** The encodings of MySQL that row images and binary JSON share. */
final class PackedFields {
    private static final int GROUP_DIGIT_COUNT = 9;
    private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
    private static final int MAX_LONG_DIGIT_COUNT = 18;

    private PackedFields() {}

    /** Writes big-endian groups of nine digits, aligned at the point. A negative number is inverted, as is the first bit. */
    static void writeDecimal(EventBuffer buffer, BigDecimal value, int precision, int scale) {
        BigInteger magnitude = value.setScale(scale).unscaledValue().abs();
        long inversion = value.signum() < 0 ? -1 : 0;
        for (int remainingCount = precision; remainingCount > 0; ) {
            int digitCount = remainingCount > scale
                    ? (remainingCount - scale - 1) % GROUP_DIGIT_COUNT + 1
                    : Math.min(remainingCount, GROUP_DIGIT_COUNT);
            int sizeBytes = BYTES_BY_DIGIT_COUNT[digitCount];
            long signBit = remainingCount == precision ? 1L << (sizeBytes * Byte.SIZE - 1) : 0;
            remainingCount -= digitCount;
            long groupLimit = LongMath.pow(10, digitCount);
            long group = precision <= MAX_LONG_DIGIT_COUNT
                    ? magnitude.longValue() / LongMath.pow(10, remainingCount) % groupLimit
                    : magnitude
                            .divide(BigInteger.TEN.pow(remainingCount))
                            .mod(BigInteger.valueOf(groupLimit))
                            .longValue();
            buffer.writeBigEndian(group ^ inversion ^ signBit, sizeBytes);
        }
    }

    /** Returns the fields of {@code value} down to its seconds. */
    static long packDateTime(LocalDateTime value) {
        LocalDate date = value.toLocalDate();
        return packDate(PartialDates.getYear(date), PartialDates.getMonth(date), PartialDates.getDay(date))
                | packSeconds(value.toLocalTime().toSecondOfDay());
    }

    /** Leaves the low bits for {@link #packSeconds}. */
    static long packDate(long year, long month, long day) {
        return ((year * 13 + month) * 32 + day) << 17;
    }

    static long packSeconds(long seconds) {
        return (seconds / 3600 * 64 + seconds / 60 % 60) * 64 + seconds % 60;
    }
}
