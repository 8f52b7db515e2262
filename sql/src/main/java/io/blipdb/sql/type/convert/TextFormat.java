package io.blipdb.sql.type.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.DoubleFormat;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.json.JsonWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Arrays;

/** The text form of values, as in the text protocol. */
public final class TextFormat {
    private static final int MAX_TEMPORAL_LENGTH = 26;

    private TextFormat() {}

    public static String formatValue(SqlType type, Object value, ZoneId timeZone) {
        String text = formatUnpadded(type, value, timeZone);
        Integer width = type.zerofillWidth();
        return width == null ? text : Strings.padStart(text, width, '0');
    }

    private static String formatUnpadded(SqlType type, Object value, ZoneId timeZone) {
        return switch (type.family()) {
            case NULL, STRING -> (String) value;
            case INTEGER -> formatInteger(type, (Long) value);
            case DECIMAL -> formatDecimal(type, (BigDecimal) value);
            case DOUBLE -> formatFloatingPoint(type, (Double) value);
            case BINARY -> new String((byte[]) value, UTF_8);
            case DATE -> formatDate((LocalDate) value).toString();
            case TIME -> formatTime((Duration) value, type.scale());
            case DATETIME -> formatDateTime((LocalDateTime) value, type.scale());
            case TIMESTAMP -> formatDateTime(Temporals.toDateTime((Instant) value, timeZone), type.scale());
            case JSON -> JsonWriter.formatDocument((JsonValue) value);
        };
    }

    /**
     * Returns the bytes of a text protocol cell: binary strings and BIT unchanged, all else in {@code characterSet}.
     */
    public static byte[] formatBytes(SqlType type, Object value, ZoneId timeZone, CharacterSet characterSet) {
        if (value instanceof byte[] bytes) {
            return bytes;
        }
        if (type.kind() == TypeKind.BIT) {
            return Arrays.copyOfRange(
                    Longs.toByteArray((Long) value),
                    Long.BYTES - Math.ceilDiv((int) type.length(), Byte.SIZE),
                    Long.BYTES);
        }
        return characterSet.encode(formatValue(type, value, timeZone));
    }

    /** A literal or a user variable can have more fractional digits than any type. */
    private static String formatDecimal(SqlType type, BigDecimal value) {
        boolean keepsScale =
                type.isUnpadded() && (value.scale() < type.scale() || type.scale() == SqlType.MAX_DECIMAL_SCALE);
        return (keepsScale ? value : value.setScale(type.scale(), RoundingMode.HALF_UP)).toPlainString();
    }

    private static String formatInteger(SqlType type, long value) {
        if (value == 0 && type.equals(SqlType.YEAR)) {
            return "0000";
        }
        return type.unsigned() ? Long.toUnsignedString(value) : Long.toString(value);
    }

    private static String formatFloatingPoint(SqlType type, double value) {
        if (type.scale() < SqlType.FLOATING_SCALE) {
            return BigDecimal.valueOf(type.kind() == TypeKind.FLOAT ? (float) value : value)
                    .setScale(type.scale(), RoundingMode.HALF_EVEN)
                    .toPlainString();
        }
        return type.kind() == TypeKind.FLOAT ? DoubleFormat.formatFloat(value) : DoubleFormat.formatDouble(value);
    }

    private static StringBuilder formatDate(LocalDate date) {
        StringBuilder text = new StringBuilder(MAX_TEMPORAL_LENGTH);
        int year = PartialDates.getYear(date);
        appendTwoDigits(text, year / 100);
        appendTwoDigits(text, year % 100).append('-');
        appendTwoDigits(text, PartialDates.getMonth(date)).append('-');
        return appendTwoDigits(text, PartialDates.getDay(date));
    }

    private static String formatDateTime(LocalDateTime value, int scale) {
        StringBuilder text = appendTwoDigits(formatDate(value.toLocalDate()).append(' '), value.getHour());
        return finishTime(text, value.getMinute(), value.getSecond(), Temporals.getMicroOfSecond(value), scale);
    }

    private static String formatTime(Duration time, int scale) {
        Duration magnitude = time.abs();
        StringBuilder text = new StringBuilder(time.isNegative() ? "-" : "")
                .append(magnitude.toHours() < 10 ? "0" : "")
                .append(magnitude.toHours());
        return finishTime(
                text,
                magnitude.toMinutesPart(),
                magnitude.toSecondsPart(),
                magnitude.toNanosPart() / Temporals.NANOS_PER_MICRO,
                scale);
    }

    private static String finishTime(StringBuilder text, int minutes, int seconds, int micros, int scale) {
        appendTwoDigits(text.append(':'), minutes);
        appendTwoDigits(text.append(':'), seconds);
        if (scale > 0) {
            text.append('.').append(Long.toString(Temporals.MICROS_PER_SECOND + micros), 1, 1 + scale);
        }
        return text.toString();
    }

    private static StringBuilder appendTwoDigits(StringBuilder text, int number) {
        return text.append((char) ('0' + number / 10)).append((char) ('0' + number % 10));
    }
}
