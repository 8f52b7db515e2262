package io.blipdb.sql.expression.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.CaseSelection;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.RepeatedTime;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Comparison of scalars and of rows, and BETWEEN. */
public final class Comparisons {
    /** The result of equal elements of two rows, which the later elements decide. */
    private static final Long UNDECIDED = -1L;

    private Comparisons() {}

    public static Expression create(ComparisonOperator operator, Expression left, Expression right) {
        return create(operator, left, right, Logic.toValue(isSatisfied(operator, 0)));
    }

    private static Expression create(
            ComparisonOperator operator, Expression left, Expression right, Long resultIfEqual) {
        boolean areIntegers =
                left.type().family() == TypeFamily.INTEGER && right.type().family() == TypeFamily.INTEGER;
        SqlType type = areIntegers ? SqlType.BIGINT : Coercions.getComparisonType(left, right);
        Expression first = ComparisonOperands.convertOperand(left, right, type);
        Expression second = ComparisonOperands.convertOperand(right, left, type);
        Comparator<Object> order = areIntegers
                ? getIntegerOrder(left.type().unsigned(), right.type().unsigned())
                : type.kind() == TypeKind.TIMESTAMP
                        ? RepeatedTime::compareTimestamps
                        : (leftValue, rightValue) -> Values.compare(type, leftValue, rightValue);
        if (operator == ComparisonOperator.NULL_SAFE_EQUAL) {
            return createNullSafeEqual(first, second, order);
        }
        Long resultIfLess = Logic.toValue(isSatisfied(operator, -1));

        Long resultIfGreater = Logic.toValue(isSatisfied(operator, 1));
        return Logic.derivePredicate().build(List.of(first, second), (row, context) -> {
            Object leftValue = first.evaluate(row, context);
            Object rightValue = leftValue == null ? null : second.evaluate(row, context);
            if (leftValue == null || rightValue == null) {
                return null;
            }
            int sign = order.compare(leftValue, rightValue);
            return sign == 0 ? resultIfEqual : sign < 0 ? resultIfLess : resultIfGreater;
        });
    }

    /** Creates the test of {@code CASE operand WHEN candidate}, which stores no constant in the type of a column. */
    public static Expression createCaseTest(Expression operand, Expression candidate) {
        Expression converted = operand.type().isString() && candidate.type().isTemporal()
                ? Coercions.coerceTo(
                        candidate, SqlType.LONGTEXT.withCollation(operand.type().collation()))
                : ComparisonOperands.convertTextToTime(candidate, operand);
        return createLenient(
                ComparisonOperator.EQUAL,
                ComparisonOperands.keepOwnType(operand, converted),
                ComparisonOperands.keepOwnType(converted, /* other= */ operand));
    }

    /** Compares as BETWEEN and CASE do: an invalid date is no error, and a document is its text or number. */
    private static Expression createLenient(ComparisonOperator operator, Expression left, Expression right) {
        return create(operator, toLenientOperand(left, right), toLenientOperand(right, left));
    }

    private static Expression toLenientOperand(Expression operand, Expression other) {
        if (operand.type().kind() != TypeKind.JSON) {
            return ComparisonOperands.prepareListedOperand(operand, other);
        }
        return Coercions.coerceTo(operand, other.type().isNumeric() ? SqlType.DOUBLE : SqlType.JSON_TEXT);
    }

    /** Compares two rows element by element; the ordering operators compare them lexicographically. */
    public static Expression createRowComparison(
            ComparisonOperator operator, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            throw new SqlException(ErrorCode.OPERAND_COLUMNS, left.size());
        }
        if (left.size() == 1) {
            return create(operator, left.getFirst(), right.getFirst());
        }
        return switch (operator) {
            case EQUAL, NULL_SAFE_EQUAL -> Logic.createAnd(compareElements(operator, left, right));
            case NOT_EQUAL -> Logic.createOr(compareElements(operator, left, right));
            default -> selectAtFirstDifference(operator, left, right);
        };
    }

    public static Expression createBetween(Expression operand, Expression low, Expression high) {
        return CachedValue.shareOperand(
                toBetweenOperand(operand, List.of(low, high)),
                value -> Logic.createAnd(List.of(
                        createLenient(
                                ComparisonOperator.GREATER_OR_EQUAL, ComparisonOperands.keepOwnType(value, low), low),
                        createLenient(
                                ComparisonOperator.LESS_OR_EQUAL, ComparisonOperands.keepOwnType(value, high), high))));
    }

    /** One numeric limit makes both comparisons of a string numeric.  */
    private static Expression toBetweenOperand(Expression operand, List<Expression> limits) {
        if (operand.type().isString()
                && limits.stream().anyMatch(limit -> limit.type().isNumeric())) {
            boolean isExact = Coercions.needsExactText(limits);
            return Coercions.coerceTo(operand, isExact ? SqlType.WIDEST_DECIMAL : SqlType.DOUBLE);
        }
        return comparesPlaceholderAsNumber(operand, limits)
                ? Coercions.coerceTo(operand, SqlType.DOUBLE)
                : ListedStrings.toCommonType(operand, limits);
    }

    /** A placeholder of a temporal conditional need not be a valid date or time if all {@code values} are numbers. */
    static boolean comparesPlaceholderAsNumber(Expression operand, List<Expression> values) {
        return operand instanceof CaseSelection selection
                && selection.type().isTemporal()
                && !selection.placeholderResults().isEmpty()
                && values.stream()
                        .allMatch(value ->
                                Coercions.getComparisonType(operand, value).isNumeric());
    }

    private static Expression createNullSafeEqual(Expression first, Expression second, Comparator<Object> order) {
        return Derivation.of(SqlType.PREDICATE).withNullable(false).build(List.of(first, second), (row, context) -> {
            Object left = first.evaluate(row, context);
            Object right = second.evaluate(row, context);
            return Logic.toValue(left == null ? right == null : right != null && order.compare(left, right) == 0);
        });
    }

    private static List<Expression> compareElements(
            ComparisonOperator operator, List<Expression> left, List<Expression> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> create(operator, left.get(index), right.get(index)))
                .toList();
    }

    /** Evaluates each element at most once, or nested comparisons would take exponential time. */
    private static Expression selectAtFirstDifference(
            ComparisonOperator operator, List<Expression> left, List<Expression> right) {
        int lastIndex = left.size() - 1;
        List<Expression> results = IntStream.rangeClosed(0, lastIndex)
                .mapToObj(index -> index == lastIndex
                        ? create(operator, left.get(index), right.get(index))
                        : create(operator, left.get(index), right.get(index), UNDECIDED))
                .toList();
        return Logic.derivePredicate().build(results, (row, context) -> {
            Object result = UNDECIDED;
            for (int index = 0; UNDECIDED.equals(result); index++) {
                result = results.get(index).evaluate(row, context);
            }
            return result;
        });
    }

    public static boolean isSatisfied(ComparisonOperator operator, int sign) {
        return switch (operator) {
            case EQUAL, NULL_SAFE_EQUAL -> sign == 0;
            case NOT_EQUAL -> sign != 0;
            case LESS -> sign < 0;
            case LESS_OR_EQUAL -> sign <= 0;
            case GREATER -> sign > 0;
            case GREATER_OR_EQUAL -> sign >= 0;
        };
    }

    private static Comparator<Object> getIntegerOrder(boolean isLeftUnsigned, boolean isRightUnsigned) {
        return (left, right) -> {
            long leftValue = (Long) left;
            long rightValue = (Long) right;
            int rangeOrder = Boolean.compare(isLeftUnsigned && leftValue < 0, isRightUnsigned && rightValue < 0);
            return rangeOrder != 0 ? rangeOrder : Long.compare(leftValue, rightValue);
        };
    }
}
