package io.blipdb.sql.type;

import java.math.BigDecimal;
import java.math.BigInteger;

/** The inclusive range of an integer, BIT or DECIMAL type. */
public record NumericRange(BigDecimal minimum, BigDecimal maximum) {
    public static final NumericRange BIGINT = of(SqlType.BIGINT);
    public static final NumericRange BIGINT_UNSIGNED = of(SqlType.BIGINT_UNSIGNED);

    public static NumericRange of(SqlType type) {
        if (type.kind() == TypeKind.DECIMAL) {
            BigDecimal maximum =
                    new BigDecimal(BigInteger.TEN.pow((int) type.length()).subtract(BigInteger.ONE), type.scale());
            return new NumericRange(type.unsigned() ? BigDecimal.valueOf(0, type.scale()) : maximum.negate(), maximum);
        }
        BigDecimal limit = new BigDecimal(BigInteger.ONE.shiftLeft(getBitCount(type) - (type.unsigned() ? 0 : 1)));
        return new NumericRange(type.unsigned() ? BigDecimal.ZERO : limit.negate(), limit.subtract(BigDecimal.ONE));
    }

    /** Returns whether the integer type {@code target} holds {@code value}, without allocating. */
    public static boolean containsInteger(SqlType target, long value, boolean isValueUnsigned) {
        int unusedBitCount = Long.SIZE - getBitCount(target);
        if (value < 0 && isValueUnsigned != target.unsigned()) {
            return false;
        }
        long shifted = value << unusedBitCount;
        return value == (target.unsigned() ? shifted >>> unusedBitCount : shifted >> unusedBitCount);
    }

    /** Returns whether the DECIMAL type {@code target} holds {@code value}, which already has the target's scale. */
    public static boolean containsDecimal(SqlType target, BigDecimal value) {
        return value.precision() <= target.length() && (value.signum() >= 0 || !target.unsigned());
    }

    public boolean contains(BigDecimal value) {
        return value.compareTo(minimum) >= 0 && value.compareTo(maximum) <= 0;
    }

    public BigDecimal clamp(BigDecimal value) {
        return value.max(minimum).min(maximum);
    }

    private static int getBitCount(SqlType type) {
        return switch (type.kind()) {
            case TINYINT -> 8;
            case SMALLINT, YEAR -> 16;
            case MEDIUMINT -> 24;
            case INT -> 32;
            case BIT -> (int) type.length();
            default -> 64;
        };
    }
}
