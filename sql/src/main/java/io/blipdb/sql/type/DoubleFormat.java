package io.blipdb.sql.type;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** MySQL's text form of floating-point numbers: the shortest digits that round-trip. */
public final class DoubleFormat {
    private static final int MAX_PLAIN_DIGITS = 15;
    private static final MathContext FLOAT_PRECISION = new MathContext(6, RoundingMode.HALF_EVEN);

    private DoubleFormat() {}

    public static String formatDouble(double value) {
        return formatDigits(value, BigDecimal.valueOf(value));
    }

    public static String formatFloat(double value) {
        return formatDigits(value, new BigDecimal(value, FLOAT_PRECISION));
    }

    /** Keeps as many digits as fit in {@code maxLength} characters. The result is longer only if no digit fits. */
    public static String formatRounded(double value, int maxLength) {
        for (int digitCount = maxLength; digitCount > 0; digitCount--) {
            BigDecimal rounded =
                    new BigDecimal(value, new MathContext(digitCount, RoundingMode.HALF_EVEN)).stripTrailingZeros();
            for (String text : List.of(rounded.toPlainString(), formatScientific(rounded))) {
                if (text.length() <= maxLength) {
                    return text;
                }
            }
        }
        return formatDouble(value);
    }

    private static String formatScientific(BigDecimal number) {
        int exponent = number.precision() - number.scale() - 1;
        return number.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
    }

    private static String formatDigits(double value, BigDecimal rounded) {
        String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
        BigDecimal magnitude = rounded.abs().stripTrailingZeros();
        int pointPosition = magnitude.precision() - magnitude.scale();
        if (pointPosition > -MAX_PLAIN_DIGITS && (pointPosition <= MAX_PLAIN_DIGITS || magnitude.scale() > 0)) {
            return sign + magnitude.toPlainString();
        }
        return sign + formatScientific(magnitude);
    }
}
