package io.blipdb.sql.function.numeric;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.expression.operator.Arithmetic;
import io.blipdb.sql.expression.operator.BitwiseOperators;
import io.blipdb.sql.expression.operator.Conditionals;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.parser.tree.ArithmeticOperator;
import io.blipdb.sql.type.Points;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.hipparchus.util.FastMath;
import org.jspecify.annotations.Nullable;

/** Floating-point functions, and those on the sign and bits of a number. */
public final class MathFunctions {
    private MathFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        defineUnary(registry, "sqrt", Math::sqrt);
        defineUnary(registry, "exp", FastMath::exp);
        defineUnary(registry, "sin", FastMath::sin);
        defineUnary(registry, "cos", FastMath::cos);
        defineUnary(registry, "tan", FastMath::tan);
        defineUnary(registry, "cot", value -> 1 / FastMath.tan(value));
        defineUnary(registry, "asin", FastMath::asin);
        defineUnary(registry, "acos", FastMath::acos);
        defineUnary(registry, "degrees", Math::toDegrees);
        defineUnary(registry, "radians", Math::toRadians);
        registry.define("atan, atan2", 1, 2, call -> bindBinary(call.withDefault(1, 1.0), FastMath::atan2));
        registry.define("pow, power", 2, call -> bindBinary(call, FastMath::pow));
        registry.define(
                "point",
                2,
                call -> Derivation.of(SqlType.POINT)
                        .apply(call.asDouble(0), call.asDouble(1), (x, y, _) -> Points.encodePoint(x, y)));
        registry.define("ln", 1, call -> bindLogarithm(call, FastMath::log));
        registry.define("log2", 1, call -> bindLogarithm(call, BinaryLogarithm::compute));
        registry.define("log10", 1, call -> bindLogarithm(call, StrictMath::log10));
        registry.define(
                "log",
                1,
                2,
                call -> call.size() == 1 ? bindLogarithm(call, FastMath::log) : bindLogarithmWithBase(call));
        registry.define("pi", 0, _ -> new Constant(Math.PI, SqlType.of(TypeKind.DOUBLE, 8, 6)));
        registry.define("mod", 2, call -> Arithmetic.create(ArithmeticOperator.MODULO, call.get(0), call.get(1)));
        registry.define("abs", 1, MathFunctions::bindAbsoluteValue);
        registry.define(
                "sign",
                1,
                call -> Derivation.of(SqlType.BIGINT).withInheritedNullability().apply(call.asDouble(0), (value, _) ->
                        (long) Math.signum(value)));
        registry.define("bit_count", 1, call -> BitwiseOperators.createBitCount(call.get(0)));
        registry.define("rand", 0, 1, MathFunctions::bindRandom);
    }

    /** {@link FastMath} gives the same result on every node and, like the C library, nearly always the correctly rounded one. */
    private static void defineUnary(FunctionRegistry registry, String name, DoubleUnaryOperator function) {
        registry.define(
                name,
                1,
                call -> Derivation.of(SqlType.DOUBLE)
                        .apply(call.asDouble(0), (value, _) -> checkResult(call, function.applyAsDouble(value))));
    }

    private static Expression bindBinary(Call call, DoubleBinaryOperator function) {
        return Derivation.of(SqlType.DOUBLE)
                .apply(
                        call.asDouble(0),
                        call.asDouble(1),
                        (first, second, _) -> checkResult(call, function.applyAsDouble(first, second)));
    }

    private static @Nullable Double checkResult(Call call, double result) {
        if (Double.isInfinite(result) || (Double.isNaN(result) && call.size() > 1)) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "DOUBLE", call.name());
        }
        return Double.isNaN(result) ? null : result;
    }

    private static Expression bindLogarithm(Call call, DoubleUnaryOperator logarithm) {
        return Derivation.of(SqlType.DOUBLE)
                .apply(
                        call.asDouble(0),
                        (value, context) -> checkDomain(value > 0, context) ? logarithm.applyAsDouble(value) : null);
    }

    private static Expression bindLogarithmWithBase(Call call) {
        return Derivation.of(SqlType.DOUBLE)
                .apply(
                        call.asDouble(0),
                        call.asDouble(1),
                        (base, value, context) -> checkDomain(base > 0 && base != 1 && value > 0, context)
                                ? FastMath.log(value) / FastMath.log(base)
                                : null);
    }

    private static boolean checkDomain(boolean isValid, EvaluationContext context) {
        if (!isValid) {
            context.reportInvalidData(ErrorCode.INVALID_ARGUMENT_FOR_LOGARITHM);
        }
        return isValid;
    }

    private static Expression bindAbsoluteValue(Call call) {
        SqlType type = Coercions.getUnaryNumericType(call.getType(0));
        return Derivation.of(type)
                .withInheritedNullability()
                .apply(Operand.asValue(Coercions.coerceFamily(call.get(0), type)), (value, _) -> switch (value) {
                    case BigDecimal number -> number.abs();
                    case Double number -> Math.abs(number);
                    case Long number
                    when !type.unsigned() -> {
                        if (number == Long.MIN_VALUE) {
                            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "BIGINT", "abs(" + number + ")");
                        }
                        yield Math.abs(number);
                    }
                    default -> value;
                });
    }

    /** A constant seed starts one sequence for the statement; a varying seed restarts it for each row. */
    private static Expression bindRandom(Call call) {
        Derivation derivation = Derivation.of(SqlType.DOUBLE)
                .withVariability(Variability.VOLATILE)
                .withNullable(false);
        if (call.size() == 0) {
            return derivation.build(
                    List.of(), (_, context) -> context.getInputs().nextRandomDouble());
        }
        Operand<SeededRandom> generator = Operand.asBits(
                        Conditionals.createCoalesce(call.withDefault(1, 0L).arguments()))
                .mapCached((seed, _) -> new SeededRandom(seed.intValue()));
        return derivation.apply(generator, (random, _) -> random.nextDouble());
    }
}
