package io.blipdb.sql.function.aggregate;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.CaseSelection;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.BitwiseOperators;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.Decimals;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** Chooses the result type and the accumulator of an aggregate call. */
public final class AggregateFunctions {
    /** The digits that a sum can gain over its terms. */
    private static final int SUM_EXTRA_DIGITS = 22;

    private AggregateFunctions() {}

    /**
     * Binds an aggregate; {@code sortKeys} and {@code separator} apply to GROUP_CONCAT only.
     *
     * @param isStored whether MySQL holds the result in a temporary table, which gives a zero the scale of its type
     * @param distinctCountFactory creates COUNT(DISTINCT), which needs the executor's spill files
     */
    public static Aggregate create(
            Call written,
            boolean distinct,
            List<SortKey> sortKeys,
            String separator,
            boolean isStored,
            Function<List<Expression>, Aggregate> distinctCountFactory) {
        Call call = distinct && (written.name().equals("sum") || written.name().equals("avg"))
                ? convertToTerm(written)
                : materializeConditionals(written);
        if (distinct && call.name().equals("count")) {
            return distinctCountFactory.apply(call.arguments());
        }
        Aggregate aggregate = switch (call.name()) {
            case "count" -> new Aggregate(SqlType.BIGINT, false, () -> new CountAccumulator(call.arguments()));
            case "sum" -> createSum(call, false, isStored);
            case "avg" -> createSum(call, true, isStored);
            case "min" -> createExtreme(call.get(0), -1, isStored);
            case "max" -> createExtreme(call.get(0), 1, isStored);
            case "bit_and" -> createBitwise(call, -1, (left, right) -> left & right);
            case "bit_or" -> createBitwise(call, 0, (left, right) -> left | right);
            case "bit_xor" -> createBitwise(call, 0, (left, right) -> left ^ right);
            case "variance", "var_pop", "var_samp", "std", "stddev", "stddev_pop", "stddev_samp" ->
                VarianceAccumulator.createAggregate(call);
            case "group_concat" ->
                ConcatenationAccumulator.createAggregate(
                        call, distinct && sortKeys.isEmpty() ? sortByArguments(call) : sortKeys, separator);
            case "json_arrayagg", "json_objectagg" -> JsonAccumulator.createAggregate(call);
            default -> throw SqlException.unsupported("aggregate function " + Ascii.toUpperCase(call.name()));
        };
        return distinct
                ? new Aggregate(
                        aggregate.type(),
                        aggregate.nullable(),
                        () -> new DistinctAccumulator(call.arguments(), aggregate.createAccumulator()))
                : aggregate;
    }

    /** MySQL stores the arguments of GROUP_CONCAT in a temporary table, which gives all branches the common scale. */
    private static Call materializeConditionals(Call call) {
        if (!call.name().equals("group_concat")) {
            return call;
        }
        List<Expression> arguments = call.arguments().stream()
                .map(argument -> argument instanceof CaseSelection selection
                                && !selection.variability().isFixedInStatement()
                                && selection.type().isNumeric()
                        ? hideBranches(Coercions.roundToScale(argument))
                        : argument)
                .toList();
        return new Call(call.name(), arguments, call.connectionCollation(), call.hasSession(), call.definer());
    }

    private static Expression hideBranches(Expression selection) {
        return Derivation.of(selection.type())
                .withInheritedNullability()
                .build(List.of(selection), selection::evaluate);
    }

    /** SUM and AVG remove duplicate numbers, as rounded to their type, and not duplicate strings. */
    private static Call convertToTerm(Call call) {
        Expression term =
                Coercions.materialize(Coercions.coerceFamily(call.get(0), Coercions.getNumericType(call.getType(0))));
        return new Call(call.name(), List.of(term), call.connectionCollation(), call.hasSession(), call.definer());
    }

    /** MySQL removes duplicates with a tree, and applications rely on the resulting order. */
    private static List<SortKey> sortByArguments(Call call) {
        return call.arguments().stream()
                .map(argument -> new SortKey(argument, false))
                .toList();
    }

    private static Aggregate createSum(Call call, boolean isAverage, boolean isStored) {
        SqlType source = Coercions.getNumericType(call.getType(0));
        int scale = source.scale() + (isAverage ? Decimals.DIVISION_SCALE_INCREMENT : 0);
        if (source.kind() == TypeKind.DOUBLE) {
            SqlType type = SqlType.of(TypeKind.DOUBLE, source.length(), Math.min(scale, SqlType.FLOATING_SCALE));
            return new Reduction<Double>(call.asDouble(0), Double::sum, null, (sum, count) -> {
                        if (!Double.isFinite(sum)) {
                            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "DOUBLE", call.name());
                        }
                        // MySQL's sum starts at zero, so it is never negative zero.
                        return isAverage ? (sum + 0.0) / count.doubleValue() : sum + 0.0;
                    })
                    .toAggregate(type);
        }
        SqlType type = SqlType.ofDecimalDigits(
                CommonTypes.countIntegerDigits(source) + (isAverage ? 0 : SUM_EXTRA_DIGITS), scale);
        Operand<BigDecimal> operand = call.asDecimal(0);
        return new Aggregate(type, true, () -> new DecimalSumAccumulator(operand, isAverage, isStored ? scale : 0));
    }

    private static Aggregate createExtreme(Expression operand, int direction, boolean isStored) {
        // Unification turns ENUM and SET into VARCHAR: MIN and MAX compare their text, unlike ORDER BY.
        SqlType type = CommonTypes.unify(operand.type(), SqlType.NULL);
        return new Reduction<Object>(
                        Operand.asValue(operand),
                        (best, next) -> Integer.signum(Values.compare(type, next, best)) == direction ? next : best,
                        null,
                        (best, _) -> isStored && best instanceof BigDecimal number
                                ? Decimals.padZero(number, type.scale())
                                : best)
                .toAggregate(type);
    }

    private static Aggregate createBitwise(Call call, long identity, BinaryOperator<Long> operation) {
        return new Reduction<Long>(
                        BitwiseOperators.asIntegerOperand(call.get(0)), operation, identity, (bits, _) -> bits)
                .toAggregate(SqlType.BIGINT_UNSIGNED);
    }
}
