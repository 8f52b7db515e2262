package io.blipdb.sql.function;

import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.FractionScales;
import io.blipdb.sql.expression.MemberText;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.TemporalText;
import io.blipdb.sql.expression.operator.Comparisons;
import io.blipdb.sql.expression.operator.Conditionals;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import io.blipdb.sql.type.convert.Conversions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Functions that select one of their arguments. */
public final class ControlFlowFunctions {
    private ControlFlowFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "if",
                3,
                call -> Conditionals.createCase(
                        call.arguments().subList(0, 1), call.arguments().subList(1, 3)));
        registry.define("ifnull", 2, call -> Conditionals.createCoalesce(call.arguments()));
        registry.define(
                "coalesce", 1, FunctionRegistry.UNLIMITED, call -> Conditionals.createCoalesce(call.arguments()));
        registry.define("nullif", 2, ControlFlowFunctions::bindNullIf);
        registry.define("isnull", 1, call -> Logic.createIsNull(call.get(0)));
        registry.define(
                "any_value",
                1,
                call -> call.getType(0).hasMembers()
                        ? new MemberText(Coercions.convertMembersToText(call.get(0)))
                        : Coercions.coerceTo(call.get(0), call.getType(0).withoutTruthMarker()));
        registry.define("greatest", 2, FunctionRegistry.UNLIMITED, call -> bindExtreme(call, 1));
        registry.define("least", 2, FunctionRegistry.UNLIMITED, call -> bindExtreme(call, -1));
        registry.define("interval", 2, FunctionRegistry.UNLIMITED, ControlFlowFunctions::bindInterval);
    }

    private static Expression bindNullIf(Call call) {
        Expression result = CachedValue.shareOperand(
                call.get(0),
                value -> Conditionals.createCase(
                        List.of(Comparisons.create(
                                ComparisonOperator.EQUAL,
                                widenDate(value, call.get(1)),
                                widenDate(call.get(1), value))),
                        List.of(Constant.NULL, value)));
        return result.type().isTemporal() || result.type().kind() == TypeKind.YEAR
                ? new TemporalText(Coercions.coerceTo(result, SqlType.ofVarchar(call.getDisplayLength(0))))
                : result;
    }

    /** Unlike {@code =}, NULLIF keeps the time of day of a varying string that it compares with a DATE. */
    private static Expression widenDate(Expression operand, Expression other) {
        boolean isComparedWithText =
                other.type().isString() && !other.variability().isFixedInStatement();
        return operand.type().kind() == TypeKind.DATE && isComparedWithText
                ? Coercions.coerceTo(operand, SqlType.DATETIME)
                : operand;
    }

    private static Expression bindExtreme(Call call, int direction) {
        SqlType commonType = Coercions.unifyTypes(call.arguments());
        SqlType resultType = commonType.kind() == TypeKind.JSON ? SqlType.JSON_TEXT : commonType;
        // Strings are compared as dates if any argument is one, although the result is a string.
        SqlType type = call.arguments().stream()
                .map(Expression::type)
                .filter(candidate -> resultType.isString() && candidate.hasDate())
                .reduce(CommonTypes::unify)
                .map(date -> date.kind() == TypeKind.DATE ? date : SqlType.ofDateTime(getMaxFractionScale(call)))
                .orElseGet(() -> resultType.withCollation(
                        Coercions.resolveResultCollation(call.arguments(), call.connectionCollation())));
        Expression extreme = selectExtreme(call, type, direction);
        if (type.isString()
                && call.arguments().stream()
                        .anyMatch(argument -> argument.type().kind() == TypeKind.TIME)) {
            // Where a number is needed, the arguments are compared as numbers.
            return new TemporalText(
                    Coercions.coerceTo(extreme, resultType), selectExtreme(call, SqlType.DOUBLE, direction));
        }
        if (!type.hasDate() || resultType.hasDate()) {
            return Coercions.coerceTo(extreme, resultType);
        }
        // If an invalid date wins, the arguments are compared as strings instead.
        Expression validDate =
                Derivation.of(type).apply(Operand.asValue(extreme), (date, _) -> ZeroDates.isZero(date) ? null : date);
        return new TemporalText(Conditionals.createCoalesce(
                List.of(Coercions.coerceTo(validDate, resultType), selectExtreme(call, resultType, direction))));
    }

    private static Expression selectExtreme(Call call, SqlType type, int direction) {
        Operand<List<Object>> candidates =
                Operand.ofAll(call.convertFrom(0, index -> asCandidate(call.get(index), type)));
        Comparator<Object> order = (left, right) -> direction * Integer.signum(Values.compare(type, left, right));
        // Among equal strings, GREATEST returns the last and LEAST the first.
        return Derivation.of(type)
                .withInheritedNullability()
                .withDoubleText()
                .withTextOf(call.arguments())
                .apply(candidates, (values, _) -> Collections.max(direction > 0 ? values.reversed() : values, order));
    }

    private static int getMaxFractionScale(Call call) {
        return call.arguments().stream()
                .mapToInt(argument ->
                        argument instanceof ParameterValue && argument.type().isString()
                                ? 0
                                : FractionScales.getDateScale(argument))
                .max()
                .orElseThrow();
    }

    /** An invalid date, such as the 0 of {@code IFNULL(date, 0)}, competes as the zero date. */
    private static Operand<Object> asCandidate(Expression argument, SqlType type) {
        if (!type.hasDate()) {
            return Operand.asValue(Coercions.coerceResult(argument, type));
        }
        return Operand.asValue(argument)
                .map((value, context) -> Objects.requireNonNullElse(
                        argument.type().kind() == TypeKind.YEAR
                                ? null
                                : Conversions.convert(value, argument.type(), type, context),
                        Values.getImplicitDefault(type)));
    }

    /** INTERVAL(value, limits...) is the index of the first limit above the value, or -1 for NULL. */
    private static Expression bindInterval(Call call) {
        List<Expression> results = IntStream.range(-1, call.size())
                .<Expression>mapToObj(index -> new Constant((long) index, SqlType.BIGINT))
                .toList();
        return CachedValue.shareOperand(
                Coercions.coerceFamily(call.get(0), SqlType.DOUBLE),
                value -> Conditionals.createCase(
                        IntStream.range(0, call.size())
                                .mapToObj(index -> index == 0
                                        ? Logic.createIsNull(value)
                                        : Comparisons.create(ComparisonOperator.LESS, value, call.get(index)))
                                .toList(),
                        results));
    }
}
