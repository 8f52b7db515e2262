package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.Conversions;
import java.util.Collections;
import java.util.List;

/** The operators of three-valued logic. A truth value is the integer 1 or 0, or NULL. */
public final class Logic {
    public static final Long TRUE = 1L;
    public static final Long FALSE = 0L;

    private Logic() {}

    public static Long toValue(boolean condition) {
        return condition ? TRUE : FALSE;
    }

    public static Expression createAnd(List<Expression> operands) {
        return createJunction(operands, false);
    }

    public static Expression createOr(List<Expression> operands) {
        return createJunction(operands, true);
    }

    public static Expression createXor(List<Expression> operands) {
        return derivePredicate()
                .apply(
                        Operand.ofAll(operands.stream().map(Logic::asTruth).toList()),
                        (values, _) -> toValue(Collections.frequency(values, true) % 2 == 1));
    }

    public static Expression createNot(Expression operand) {
        SqlType type = operand.type();
        return derivePredicate()
                .apply(
                        Operand.asValue(operand),
                        (value, context) -> toValue(!Conversions.isTrue(value, type, context)));
    }

    public static Expression negateIf(boolean isNegated, Expression predicate) {
        return isNegated ? createNot(predicate) : predicate;
    }

    public static Expression createIsNull(Expression operand) {
        return Derivation.of(SqlType.PREDICATE)
                .withNullable(false)
                .build(List.of(operand), (row, context) -> toValue(operand.evaluate(row, context) == null));
    }

    /** Creates {@code IS TRUE} or {@code IS FALSE}. */
    public static Expression createIsBoolean(Expression operand, boolean expected) {
        Expression condition = negateIf(!expected, operand);
        return Derivation.of(SqlType.PREDICATE)
                .withNullable(false)
                .build(List.of(operand), (row, context) -> toValue(condition.isTrue(row, context)));
    }

    /** Starts a predicate that is NULL only if an operand is. */
    static Derivation derivePredicate() {
        return Derivation.of(SqlType.PREDICATE).withInheritedNullability();
    }

    private static Operand<Boolean> asTruth(Expression operand) {
        return Operand.asValue(operand).map((value, context) -> Conversions.isTrue(value, operand.type(), context));
    }

    /** The first operand whose truth is {@code decisiveTruth} decides the result. */
    private static Expression createJunction(List<Expression> operands, boolean decisiveTruth) {
        Expression[] terms = operands.toArray(new Expression[0]);
        return derivePredicate().build(operands, (row, context) -> {
            boolean isUnknown = false;
            for (Expression term : terms) {
                Object value = term.evaluate(row, context);
                if (value == null) {
                    isUnknown = true;
                } else if (decisiveTruth
                        == (value instanceof Long number
                                ? number != 0
                                : Conversions.isTrue(value, term.type(), context))) {
                    return toValue(decisiveTruth);
                }
            }
            return isUnknown ? null : toValue(!decisiveTruth);
        });
    }
}
