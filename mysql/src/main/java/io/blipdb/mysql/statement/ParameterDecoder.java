package io.blipdb.mysql.statement;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import io.blipdb.mysql.packet.FieldType;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.Decimals;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.TextFormat;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts binary protocol parameters to SQL values. */
final class ParameterDecoder {
    private static final int NANOS_PER_MICRO = 1000;
    private static final int MAX_DECIMAL_TEXT_BYTES = 256;
    private static final Duration MAX_TIME = Duration.ofHours(839).minusSeconds(1);

    private ParameterDecoder() {}

    static @Nullable Object readValue(
            PayloadReader reader, FieldType type, boolean unsigned, CharacterSet characterSet) {
        return switch (type) {
            case NULL -> null;
            case TINY, SHORT, YEAR, INT24, LONG, LONGLONG -> readInteger(reader, type.getIntegerSizeBytes(), unsigned);
            case FLOAT -> requireFinite(Float.intBitsToFloat((int) reader.readInteger(Float.BYTES)));
            case DOUBLE -> requireFinite(Double.longBitsToDouble(reader.readInteger(Double.BYTES)));
            case DECIMAL, NEWDECIMAL -> parseDecimal(reader.readLengthEncodedBytes());
            case DATE, DATETIME, TIMESTAMP -> readDateTime(readTemporalFields(reader), type == FieldType.DATE);
            case TIME -> readTime(readTemporalFields(reader));
            default -> decodeString(reader.readLengthEncodedBytes(), type, characterSet);
        };
    }

    /** Drivers also send binary data under the string types, so bytes that are not valid text stay bytes. */
    static Object decodeString(byte[] bytes, FieldType type, CharacterSet characterSet) {
        boolean isText = switch (type) {
            case TINY_BLOB, BLOB, MEDIUM_BLOB, LONG_BLOB, BIT, GEOMETRY -> false;
            default ->
                characterSet == CharacterSet.LATIN1
                        || (characterSet != CharacterSet.BINARY && Utf8.isWellFormed(bytes));
        };
        return isText ? characterSet.decode(bytes) : bytes;
    }

    private static Object readInteger(PayloadReader reader, int sizeBytes, boolean unsigned) {
        long bits = reader.readInteger(sizeBytes);
        if (unsigned) {
            return bits >= 0 ? bits : new BigDecimal(Long.toUnsignedString(bits));
        }
        int unusedBitCount = Long.SIZE - sizeBytes * Byte.SIZE;
        return (bits << unusedBitCount) >> unusedBitCount;
    }

    private static Double requireFinite(double value) {
        if (!Double.isFinite(value)) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "DOUBLE", value);
        }
        return value;
    }

    private static Object parseDecimal(byte[] bytes) {
        String text = new String(bytes, US_ASCII);
        try {
            if (bytes.length > MAX_DECIMAL_TEXT_BYTES) {
                return requireFinite(Double.parseDouble(text));
            }
            BigDecimal value = new BigDecimal(text);
            if ((long) value.precision() - value.scale() > SqlType.MAX_DECIMAL_PRECISION
                    || value.scale() > MAX_DECIMAL_TEXT_BYTES) {
                return requireFinite(value.doubleValue());
            }
            return Decimals.limitScale(value.setScale(Math.max(value.scale(), 0)));
        } catch (NumberFormatException failure) {
            throw new SqlException(ErrorCode.WRONG_VALUE, "DECIMAL", text).withCause(failure);
        }
    }

    /** Clients omit trailing fields that are zero. */
    private static PayloadReader readTemporalFields(PayloadReader reader) {
        return new PayloadReader(Arrays.copyOf(reader.readBytes(reader.readByte()), 12));
    }

    private static Object readDateTime(PayloadReader fields, boolean isDate) {
        int year = (int) fields.readInteger(2);
        int month = fields.readByte();
        int day = fields.readByte();
        if (year == 0 && month == 0 && day == 0) {
            return isDate ? ZeroDates.DATE : ZeroDates.DATETIME;
        }
        Duration timeOfDay = readTimeOfDay(fields);
        if (year > 9999 || month > 12 || day > 31 || timeOfDay.toDays() > 0) {
            throw new SqlException(ErrorCode.INCORRECT_TEMPORAL_VALUE, "datetime", year + "-" + month + "-" + day);
        }
        if (month == 0 || !YearMonth.of(year, month).isValidDay(day)) {
            // Whether a date outside the calendar is valid depends on sql_mode and on its use, as for a string.
            String dateText = String.format(Locale.ROOT, "%04d-%02d-%02d", year, month, day);
            return isDate
                    ? dateText
                    : dateText + " "
                            + TextFormat.formatValue(
                                    Values.inferType(timeOfDay, Collation.BINARY), timeOfDay, ZoneOffset.UTC);
        }
        LocalDate date = LocalDate.of(year, month, day);
        return isDate ? date : date.atStartOfDay().plus(timeOfDay);
    }

    private static Duration readTime(PayloadReader fields) {
        boolean isNegative = fields.readByte() != 0;
        Duration magnitude =
                Comparators.min(Duration.ofDays(fields.readInteger(4)).plus(readTimeOfDay(fields)), MAX_TIME);
        return isNegative ? magnitude.negated() : magnitude;
    }

    private static Duration readTimeOfDay(PayloadReader fields) {
        return Duration.ofHours(fields.readByte())
                .plusMinutes(fields.readByte())
                .plusSeconds(fields.readByte())
                .plusNanos(fields.readInteger(4) * NANOS_PER_MICRO);
    }
}
