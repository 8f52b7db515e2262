package io.blipdb.sql.function.temporal;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.PartialDates;
import io.blipdb.sql.type.SqlLocale;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.ZeroDates;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Month;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** DATE_FORMAT, TIME_FORMAT and GET_FORMAT.  */
public final class DateFormatting {
    private static final int MAX_SPECIFIER_EXPANSION = 10;
    private static final String DATE_SPECIFIERS = "abcDdejMmUuVvWwXxYy";
    private static final Map<String, Map<String, String>> STANDARD_FORMATS = Map.of(
            "DATE",
                    Map.of(
                            "USA",
                            "%m.%d.%Y",
                            "JIS",
                            "%Y-%m-%d",
                            "ISO",
                            "%Y-%m-%d",
                            "EUR",
                            "%d.%m.%Y",
                            "INTERNAL",
                            "%Y%m%d"),
            "TIME",
                    Map.of(
                            "USA",
                            "%h:%i:%s %p",
                            "JIS",
                            "%H:%i:%s",
                            "ISO",
                            "%H:%i:%s",
                            "EUR",
                            "%H.%i.%s",
                            "INTERNAL",
                            "%H%i%s"),
            "DATETIME",
                    Map.of(
                            "USA",
                            "%Y-%m-%d %H.%i.%s",
                            "JIS",
                            "%Y-%m-%d %H:%i:%s",
                            "ISO",
                            "%Y-%m-%d %H:%i:%s",
                            "EUR",
                            "%Y-%m-%d %H.%i.%s",
                            "INTERNAL",
                            "%Y%m%d%H%i%s"));

    private static final String DAY_NUMBER_SPECIFIERS = "aWjUuVvXxw";

    private DateFormatting() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("date_format", 2, call -> createDateFormat(call, call.get(0)));
        registry.define("dayname", 1, call -> createDateFormat(call.withDefault(1, "%W"), call.get(0)));
        registry.define("monthname", 1, call -> createDateFormat(call.withDefault(1, "%M"), call.get(0)));
        registry.define(
                "time_format",
                2,
                call -> deriveResult(call)
                        .apply(
                                Operand.asTime(ParameterValue.normalizeIsoDateTime(call.get(0))),
                                asFormat(call),
                                (time, format, _) -> formatFields(format, ZeroDates.DATE, time, SqlLocale.DEFAULT)));
        registry.define(
                "get_format",
                2,
                call -> call.deriveText(17)
                        .apply(
                                call.asText(0),
                                call.asText(1),
                                (kind, standard, _) -> STANDARD_FORMATS
                                        .getOrDefault(
                                                Ascii.toUpperCase(kind).replace("TIMESTAMP", "DATETIME"), Map.of())
                                        .get(Ascii.toUpperCase(standard))));
    }

    /** Formats {@code date} with the second argument of {@code call}. */
    static Expression createDateFormat(Call call, Expression date) {
        return deriveResult(call)
                .apply(
                        TemporalOperands.asDateFields(date),
                        asFormat(call),
                        asLocale(call),
                        (value, format, locale, _) ->
                                formatFields(format, value.toLocalDate(), Temporals.getTimeOfDay(value), locale));
    }

    /** A constant format without names does not depend on the session, so it can be folded. */
    private static Operand<SqlLocale> asLocale(Call call) {
        boolean hasNames = !(call.get(1) instanceof Constant(String format, SqlType _))
                || CharMatcher.anyOf("abMW").matchesAnyOf(format);
        return hasNames
                ? call.getSetting("lc_time_names", SqlLocale.DEFAULT.toString())
                        .mapCached((name, _) -> SqlLocale.forName((String) name))
                : Operand.asValue(Constant.TRUE).map((_, _) -> SqlLocale.DEFAULT);
    }

    /** Charges for the longest result of the format. */
    private static Operand<String> asFormat(Call call) {
        return call.asText(1).map((format, context) -> {
            context.reserveValueMemory(call, (long) format.length() * MAX_SPECIFIER_EXPANSION);
            return format;
        });
    }

    private static Derivation deriveResult(Call call) {
        return call.deriveText(call.getDisplayLength(1) * MAX_SPECIFIER_EXPANSION);
    }

    private static @Nullable String formatFields(String format, LocalDate date, Duration time, SqlLocale locale) {
        StringBuilder text = new StringBuilder(time.isNegative() ? "-" : "");
        int index = 0;
        while (index < format.length()) {
            char current = format.charAt(index++);
            if (current != '%' || index == format.length()) {
                text.append(current);
                continue;
            }
            char specifier = format.charAt(index++);
            String field = DATE_SPECIFIERS.indexOf(specifier) < 0
                    ? formatTimeField(specifier, time.abs())
                    : ZeroDates.isZero(date)
                            ? formatZeroDateField(specifier, date, locale)
                            : formatDateField(specifier, date, locale);
            if (field == null) {
                return null;
            }
            text.append(field);
        }
        return format.isEmpty() ? null : text.toString();
    }

    private static String formatDateField(char specifier, LocalDate date, SqlLocale locale) {
        if (DAY_NUMBER_SPECIFIERS.indexOf(specifier) >= 0) {
            Temporals.refuseYearZero(date);
        }
        return switch (specifier) {
            case 'a', 'W' -> locale.getDayName(date.getDayOfWeek(), specifier == 'a');
            case 'b', 'M' -> locale.getMonthName(date.getMonth(), specifier == 'b');
            case 'c' -> padNumber(date.getMonthValue(), 1);
            case 'm' -> padNumber(date.getMonthValue(), 2);
            case 'D' -> date.getDayOfMonth() + getOrdinalSuffix(date.getDayOfMonth());
            case 'd' -> padNumber(date.getDayOfMonth(), 2);
            case 'e' -> padNumber(date.getDayOfMonth(), 1);
            case 'j' -> padNumber(date.getDayOfYear(), 3);
            case 'U', 'u', 'V', 'v' -> padNumber(Weeks.getWeek(date, "UuVv".indexOf(specifier)), 2);
            case 'X', 'x' -> padNumber(Weeks.getYear(date, "Xx".indexOf(specifier)), 4);
            case 'w' -> padNumber(date.getDayOfWeek().getValue() % 7, 1);
            case 'y' -> padNumber(date.getYear() % 100, 2);
            default -> padNumber(date.getYear(), 4);
        };
    }

    /** Formats a field of the zero date or of a partial date. */
    private static @Nullable String formatZeroDateField(char specifier, LocalDate date, SqlLocale locale) {
        int month = PartialDates.getMonth(date);
        return switch (specifier) {
            case 'Y' -> padNumber(PartialDates.getYear(date), 4);
            case 'y' -> padNumber(PartialDates.getYear(date) % 100, 2);
            case 'm', 'c' -> padNumber(month, specifier == 'm' ? 2 : 1);
            case 'd', 'e' -> padNumber(PartialDates.getDay(date), specifier == 'd' ? 2 : 1);
            case 'b', 'M' -> month == 0 ? null : locale.getMonthName(Month.of(month), specifier == 'b');
            default -> {
                PartialDates.refusePartial(date.atStartOfDay());
                yield null;
            }
        };
    }

    private static @Nullable String formatTimeField(char specifier, Duration time) {
        int clockHour = (time.toHoursPart() + 11) % 12 + 1;
        return switch (specifier) {
            case 'H' -> padNumber(time.toHours(), 2);
            case 'k' -> padNumber(time.toHours(), 1);
            case 'h', 'I' -> padNumber(clockHour, 2);
            case 'l' -> padNumber(clockHour, 1);
            case 'i' -> padNumber(time.toMinutesPart(), 2);
            case 'S', 's' -> padNumber(time.toSecondsPart(), 2);
            case 'f' -> padNumber(time.toNanosPart() / Temporals.NANOS_PER_MICRO, 6);
            case 'p' -> time.toHoursPart() < 12 ? "AM" : "PM";
            case 'r' -> formatFields("%I:%i:%S %p", ZeroDates.DATE, time, SqlLocale.DEFAULT);
            case 'T' -> formatFields("%H:%i:%S", ZeroDates.DATE, time, SqlLocale.DEFAULT);
            default -> String.valueOf(specifier);
        };
    }

    private static String getOrdinalSuffix(int day) {
        return switch (day) {
            case 1, 21, 31 -> "st";
            case 2, 22 -> "nd";
            case 3, 23 -> "rd";
            default -> "th";
        };
    }

    private static String padNumber(long number, int minDigits) {
        return Strings.padStart(Long.toString(number), minDigits, '0');
    }
}
