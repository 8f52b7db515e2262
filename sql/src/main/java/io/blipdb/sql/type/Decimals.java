package io.blipdb.sql.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The precision of intermediate DECIMAL results, which MySQL holds in up to nine words of nine digits. */
public final class Decimals {
    /** The digits that a quotient displays beyond those of the dividend: {@code div_precision_increment}. */
    public static final int DIVISION_SCALE_INCREMENT = 4;

    public static final int MAX_INTERMEDIATE_DIGITS = 81;

    /** A BigDecimal with at most this many digits needs no BigInteger. */
    static final int MAX_COMPACT_PRECISION = 18;

    private static final int DIGITS_PER_WORD = 9;

    private Decimals() {}

    /** As in MySQL, terms that cancel give a zero without a fraction, which shows where it is stored as text. */
    public static BigDecimal add(BigDecimal left, BigDecimal right) {
        return left.signum() == 0 ? left.add(right) : removeZeroFraction(left.add(right));
    }

    /** Returns {@code value}, without its fractional digits if it is zero. */
    public static BigDecimal removeZeroFraction(BigDecimal value) {
        return value.signum() == 0 ? BigDecimal.ZERO : value;
    }

    /** Returns {@code value}, with at least {@code scale} fractional digits if it is zero. */
    public static BigDecimal padZero(BigDecimal value, int scale) {
        return value.signum() == 0 && value.scale() < scale ? value.setScale(scale) : value;
    }

    /** Truncates the quotient after whole words. The extra digits are observable: {@code 1/3*3} is 1.0000. */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (dividend.signum() == 0) {
            return BigDecimal.ZERO;
        }
        int dividendScale = Math.max(0, dividend.scale());
        int divisorScale = Math.max(0, divisor.scale());
        int scale = Math.max(
                roundUpToWord(dividendScale) + roundUpToWord(divisorScale),
                roundUpToWord(dividendScale + divisorScale + DIVISION_SCALE_INCREMENT));
        return dividend.divide(divisor, Math.min(scale, MAX_INTERMEDIATE_DIGITS), RoundingMode.DOWN);
    }

    /**
     * Unlike the constructor, this retains no small {@code unscaledValue}, which would treble the size of the result.
     */
    public static BigDecimal createCompact(BigInteger unscaledValue, int scale) {
        return unscaledValue.bitLength() < Long.SIZE
                ? BigDecimal.valueOf(unscaledValue.longValue(), scale)
                : new BigDecimal(unscaledValue, scale);
    }

    public static BigDecimal limitScale(BigDecimal value) {
        return value.scale() > MAX_INTERMEDIATE_DIGITS
                ? value.setScale(MAX_INTERMEDIATE_DIGITS, RoundingMode.DOWN)
                : value;
    }

    private static int roundUpToWord(int digitCount) {
        return Math.ceilDiv(digitCount, DIGITS_PER_WORD) * DIGITS_PER_WORD;
    }
}
