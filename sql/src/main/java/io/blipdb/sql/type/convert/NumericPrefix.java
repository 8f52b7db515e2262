package io.blipdb.sql.type.convert;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The number with which a string starts.
 *
 * @param value zero if there is none
 * @param isPresent whether the string starts with a number
 * @param isComplete whether only whitespace follows the number
 */
public record NumericPrefix(BigDecimal value, boolean isPresent, boolean isComplete) {
    private static final Pattern NUMBER =
            Pattern.compile("\\s*+([+-]?(?:\\d++\\.?\\d*+|\\.\\d++))(?:[eE]([+-]?\\d++))?");
    private static final Pattern INTEGER = Pattern.compile("[ \\t]*+([+-]?\\d++)");

    /** Exceeds the range of every numeric type, and bounds the cost of arithmetic on a hostile string. */
    private static final int MAX_DIGITS = 1000;

    public static NumericPrefix parseNumber(String text) {
        return parseWith(NUMBER, text);
    }

    /** Parses digits only, stopping at a decimal point or an exponent, as {@code CAST(text AS SIGNED)} does. */
    public static NumericPrefix parseInteger(String text) {
        return parseWith(INTEGER, text);
    }

    private static NumericPrefix parseWith(Pattern pattern, String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return new NumericPrefix(BigDecimal.valueOf(integer), true, true);
        }
        Matcher matcher = pattern.matcher(text);
        if (!matcher.lookingAt()) {
            return new NumericPrefix(BigDecimal.ZERO, false, text.isBlank());
        }
        double exponent = matcher.end() > matcher.end(1) ? Double.parseDouble(matcher.group(2)) : 0;
        return new NumericPrefix(
                toDecimal(matcher.group(1), exponent),
                true,
                text.substring(matcher.end()).isBlank());
    }

    /** Keeps {@link #MAX_DIGITS} significant digits of {@code mantissa}, and limits the magnitude to as many. */
    private static BigDecimal toDecimal(String mantissa, double exponent) {
        int pointIndex = mantissa.indexOf('.');
        int scale = pointIndex < 0 ? 0 : mantissa.length() - pointIndex - 1;
        String digits =
                CharMatcher.is('0').trimLeadingFrom(CharMatcher.anyOf("+-.").removeFrom(mantissa));
        int keptCount = Math.min(digits.length(), MAX_DIGITS);
        int integerDigitCount = (int) Math.clamp(digits.length() - scale + exponent, -MAX_DIGITS, MAX_DIGITS);
        BigDecimal magnitude =
                new BigDecimal("0" + digits.substring(0, keptCount)).scaleByPowerOfTen(integerDigitCount - keptCount);
        return mantissa.startsWith("-") ? magnitude.negate() : magnitude;
    }
}
