package io.blipdb.sql.function.temporal;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.ConstantFolding;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.IrregularDate;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** STR_TO_DATE: parses text according to a DATE_FORMAT pattern. */
public final class FormattedDateParser {
    private static final Pattern DATE_SPECIFIER = Pattern.compile("%[abcDdejMmUuVvWwXxYy]");
    private static final Pattern TIME_SPECIFIER = Pattern.compile("%[fHhIiklprSsT]");

    private final String text;
    private int position;
    private int year;
    private int month;
    private int day;
    private int dayOfYear;
    private int dayOfWeek;
    private int week = -1;
    private int weekMode;

    /** {@code X} or {@code x} if the year is that of a week, and otherwise {@code Y}. */
    private char yearSpecifier = 'Y';

    private int hour;
    private int minute;
    private int second;
    private int micros;
    private boolean isTwelveHourClock;

    private FormattedDateParser(String text) {
        this.text = text;
    }

    public static void registerAll(FunctionRegistry registry) {
        registry.define("str_to_date", 2, call -> {
            SqlType type = getResultType(call.get(1));
            return Derivation.of(type)
                    .apply(
                            call.asText(0),
                            call.asText(1),
                            (text, format, context) -> new FormattedDateParser(text).parseText(format, type, context));
        });
    }

    private static SqlType getResultType(Expression formatArgument) {
        if (!(ConstantFolding.foldIfConstant(formatArgument) instanceof Constant(String format, SqlType _))) {
            return SqlType.ofDateTime(SqlType.MAX_TEMPORAL_SCALE);
        }
        if (!TIME_SPECIFIER.matcher(format).find()) {
            return SqlType.DATE;
        }
        return SqlType.of(
                DATE_SPECIFIER.matcher(format).find() ? TypeKind.DATETIME : TypeKind.TIME,
                0,
                format.contains("%f") ? SqlType.MAX_TEMPORAL_SCALE : 0);
    }

    private @Nullable Object parseText(String format, SqlType type, EvaluationContext context) {
        try {
            readFields(format);
            LocalDateTime value = (type.hasDate() ? createDate(context) : LocalDate.EPOCH)
                    .atTime(hour, minute, second, micros * Temporals.NANOS_PER_MICRO);
            if (skipWhitespace()) {
                context.reportInvalidData(ErrorCode.TRUNCATED_WRONG_VALUE, type.getName(), text);
            }
            return Conversions.convert(value, SqlType.DATETIME, type, context);
        } catch (DateTimeException _) {
            context.reportInvalidData(ErrorCode.WRONG_VALUE_FOR_TYPE, "datetime", text, "str_to_date");
            return null;
        }
    }

    private LocalDate createDate(EvaluationContext context) {
        if (week >= 0 && dayOfWeek > 0) {
            checkMatch(yearSpecifier == "YYXx".charAt(weekMode));
            Temporals.refuseYearZero(LocalDate.of(year, 1, 1));
            return Weeks.getDate(year, week, DayOfWeek.of(dayOfWeek), weekMode);
        }
        IrregularDate irregular = dayOfYear > 0 ? null : IrregularDate.ofFields(year, month, day);
        if (irregular != null
                && irregular.isAllowed(context)
                && !(irregular.hasZeroPart() && context.hasSqlMode("NO_ZERO_DATE"))) {
            if ((year | month | day) != 0) {
                throw irregular.createError();
            }
            return ZeroDates.DATE;
        }
        if (dayOfYear > 0) {
            Temporals.refuseYearZero(LocalDate.of(year, 1, 1));
        }
        LocalDate date =
                dayOfYear > 0 ? LocalDate.of(year, 1, 1).plusDays(dayOfYear - 1L) : LocalDate.of(year, month, day);
        checkMatch(date.getYear() <= Temporals.MAX_YEAR && !Temporals.isLeapDayOfYearZero(date));
        return date;
    }

    /** The fields for which the text is too short stay zero. */
    private void readFields(String format) {
        int index = 0;
        while (index < format.length() && skipWhitespace()) {
            char current = format.charAt(index++);
            if (current == '%' && index < format.length()) {
                readField(format.charAt(index++));
            } else if (!Character.isWhitespace(current)) {
                checkMatch(text.charAt(position++) == current);
            }
        }
    }

    private void readField(char specifier) {
        int start = position;
        switch (specifier) {
            case 'Y', 'y' -> {
                int number = readNumber(specifier == 'Y' ? 4 : 2);
                year = position - start <= 2 ? Temporals.expandTwoDigitYear(number) : number;
            }
            case 'm', 'c' -> month = readNumber(2);
            case 'M', 'b' -> month = readName(Month.values(), specifier == 'b');
            case 'W', 'a' -> dayOfWeek = readName(DayOfWeek.values(), specifier == 'a');
            case 'd', 'e' -> day = readNumber(2);
            case 'D' -> readFields("%d%@");
            case 'j' -> dayOfYear = readNumber(3);
            case 'H', 'k' -> hour = readNumber(2);
            case 'h', 'I', 'l' -> {
                hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(readNumber(2)) % 12;
                isTwelveHourClock = true;
            }
            case 'p' -> {
                String half = Ascii.toUpperCase(readWhile(Character::isLetter, 2));
                checkMatch(isTwelveHourClock && (half.equals("AM") || half.equals("PM")));
                hour += half.equals("PM") ? 12 : 0;
            }
            case 'i' -> minute = readNumber(2);
            case 'S', 's' -> second = readNumber(2);
            case 'f' -> micros = readNumber(SqlType.MAX_TEMPORAL_SCALE) * Temporals.getMicrosPerUnit(position - start);
            case 'r' -> readFields("%I:%i:%S %p");
            case 'T' -> readFields("%H:%i:%S");
            case '@' -> readWhile(Character::isLetter, text.length());
            case '#' -> readWhile(Character::isDigit, text.length());
            case '.' -> readWhile(character -> !Character.isLetterOrDigit(character), text.length());
            case 'X', 'x' -> {
                year = readNumber(4);
                yearSpecifier = specifier;
            }
            case 'w' -> {
                int number = readNumber(1);
                checkMatch(number < 7);
                dayOfWeek = DayOfWeek.SUNDAY.plus(number).getValue();
            }
            case 'U', 'u', 'V', 'v' -> {
                weekMode = "UuVv".indexOf(specifier);
                week = readNumber(2);
                checkMatch(week <= 53 && (week > 0 || weekMode < 2));
            }
            default -> checkMatch(false);
        }
    }

    /** Returns the 1-based number of the month or weekday whose English name is next. */
    private int readName(Enum<?>[] candidates, boolean isAbbreviated) {
        String word = Ascii.toUpperCase(readWhile(Character::isLetter, text.length()));
        List<Integer> matches = Arrays.stream(candidates)
                .filter(candidate -> candidate.name().startsWith(word))
                .map(candidate -> candidate.ordinal() + 1)
                .toList();
        checkMatch(matches.size() == 1 && (!isAbbreviated || word.length() <= 3));
        return matches.getFirst();
    }

    private int readNumber(int maxDigits) {
        String digits = readWhile(Character::isDigit, maxDigits);
        checkMatch(!digits.isEmpty());
        return Integer.parseInt(digits);
    }

    private String readWhile(IntPredicate predicate, int maxLength) {
        int start = position;
        while (position < text.length() && position - start < maxLength && predicate.test(text.charAt(position))) {
            position++;
        }
        return text.substring(start, position);
    }

    /** Returns whether any text remains. */
    private boolean skipWhitespace() {
        readWhile(Character::isWhitespace, text.length());
        return position < text.length();
    }

    private void checkMatch(boolean matches) {
        if (!matches) {
            throw new DateTimeException("text does not match the format at position " + position);
        }
    }
}
