package io.blipdb.sql.type.convert;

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
        String mantissa = matcher.group(1);
        BigDecimal value = new BigDecimal(mantissa.substring(0, Math.min(mantissa.length(), MAX_DIGITS)));
        if (matcher.end() > matcher.end(1)) {
            value = value.scaleByPowerOfTen(
                    (int) Math.clamp(Double.parseDouble(matcher.group(2)), -MAX_DIGITS, MAX_DIGITS));
        }
        return new NumericPrefix(value, true, text.substring(matcher.end()).isBlank());
    }
}
