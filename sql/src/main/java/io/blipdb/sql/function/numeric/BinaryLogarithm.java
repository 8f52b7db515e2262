package io.blipdb.sql.function.numeric;

/** LOG2, which Java lacks. Like the C library's, the result is nearly always the correctly rounded one. */
final class BinaryLogarithm {
    /** 2 / ln(2) is the sum of these two. */
    private static final double FACTOR_HIGH = 2.8853900817779268;

    private static final double FACTOR_LOW = 4.0710547481862066e-17;

    private static final int LAST_SERIES_EXPONENT = 25;

    private BinaryLogarithm() {}

    /**
     * Computes {@code exponent + 2 atanh((m - 1) / (m + 1)) / ln(2)} for a mantissa {@code m} near 1, and carries the
     * rounding error of each leading term. {@code value} must be positive and finite.
     */
    static double compute(double value) {
        int exponent = value < 1 ? Math.getExponent(Math.scalb(value, 64)) - 64 : Math.getExponent(value);
        exponent += Math.scalb(value, -exponent) > Math.sqrt(2) ? 1 : 0;
        double numerator = Math.scalb(value, -exponent) - 1;
        double denominator = numerator + 2;
        double denominatorError = numerator - (denominator - 2);
        double ratio = numerator / denominator;
        double ratioError = (Math.fma(-ratio, denominator, numerator) - ratio * denominatorError) / denominator;

        double square = ratio * ratio;
        double series = 0;
        for (int power = LAST_SERIES_EXPONENT; power > 1; power -= 2) {
            series = (series + 1.0 / power) * square;
        }
        double product = ratio * FACTOR_HIGH;
        double remainder = Math.fma(ratio, FACTOR_HIGH, -product)
                + ratio * FACTOR_LOW
                + (ratioError * (1 + square) + ratio * series) * FACTOR_HIGH;
        double sum = exponent + product;
        return sum + ((product - (sum - exponent)) + remainder);
    }
}
