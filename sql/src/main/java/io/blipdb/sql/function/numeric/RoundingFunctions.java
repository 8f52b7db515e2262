package io.blipdb.sql.function.numeric;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/** ROUND, TRUNCATE, FLOOR and CEILING. Exact numbers round half away from zero, doubles half to even. */
public final class RoundingFunctions {
    /** More digits than any number has on either side of its decimal point. */
    private static final int MAX_DIGITS = 400;

    private RoundingFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("round", 1, 2, call -> bindRounding(call.withDefault(1, 0L), RoundingMode.HALF_UP, Math::rint));
        registry.define(
                "truncate",
                2,
                call -> bindRounding(
                        call, RoundingMode.DOWN, value -> value < 0 ? Math.ceil(value) : Math.floor(value)));
        registry.define("floor", 1, call -> bindIntegral(call, RoundingMode.FLOOR, Math::floor));
        registry.define("ceil, ceiling", 1, call -> bindIntegral(call, RoundingMode.CEILING, Math::ceil));
    }

    private static Expression bindIntegral(Call call, RoundingMode mode, DoubleUnaryOperator doubleRounding) {
        Expression rounded = bindRounding(call.withDefault(1, 0L), mode, doubleRounding);
        boolean fitsBigint =
                rounded.type().kind() == TypeKind.DECIMAL && rounded.type().length() <= SqlType.BIGINT.length() - 1;
        return fitsBigint ? Coercions.coerceTo(rounded, SqlType.BIGINT) : rounded;
    }

    private static Expression bindRounding(Call call, RoundingMode mode, DoubleUnaryOperator doubleRounding) {
        SqlType source = Coercions.getUnaryNumericType(call.getType(0));
        Operand<Integer> digitCount = call.asLong(1).map((digits, _) -> Math.clamp(digits, -MAX_DIGITS, MAX_DIGITS));
        boolean nullable = call.get(0).nullable() || call.get(1).nullable();
        if (source.kind() == TypeKind.DOUBLE) {
            return Derivation.of(SqlType.DOUBLE)
                    .withNullable(nullable)
                    .apply(
                            call.asDouble(0),
                            digitCount,
                            (value, digits, _) -> roundDouble(call, value, digits, doubleRounding));
        }
        if (source.isInteger()) {
            SqlType type = source.unsigned() ? SqlType.BIGINT_UNSIGNED : SqlType.BIGINT;
            NumericRange range = NumericRange.of(type);
            return Derivation.of(type)
                    .withNullable(nullable)
                    .apply(call.asDecimal(0), digitCount, (value, digits, _) -> {
                        BigDecimal rounded = value.setScale(Math.min(digits, 0), mode);
                        checkRange(call, range.contains(rounded), type);
                        return rounded.longValue();
                    });
        }
        int scale = Math.clamp(call.getConstantOr(1, source.scale()), 0, source.scale());
        int carryDigits = call.getConstantOr(1, -1) < source.scale() && mode != RoundingMode.DOWN ? 1 : 0;
        return Derivation.of(SqlType.ofDecimalDigits(CommonTypes.countIntegerDigits(source) + carryDigits, scale))
                .withNullable(nullable)
                .apply(
                        call.asDecimal(0),
                        digitCount,
                        (value, digits, _) ->
                                value.setScale(Math.min(digits, scale), mode).setScale(scale, mode));
    }

    private static double roundDouble(Call call, double value, int digits, DoubleUnaryOperator rounding) {
        double factor = StrictMath.pow(10, Math.abs(digits));
        if (digits >= 0) {
            return Double.isFinite(value * factor) ? rounding.applyAsDouble(value * factor) / factor : value;
        }
        double rounded = Double.isFinite(factor) ? rounding.applyAsDouble(value / factor) * factor : 0;
        checkRange(call, Double.isFinite(rounded), SqlType.DOUBLE);
        return rounded;
    }

    private static void checkRange(Call call, boolean isInRange, SqlType type) {
        if (!isInRange) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, Ascii.toUpperCase(type.toString()), call.name());
        }
    }
}
