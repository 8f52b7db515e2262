package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.CachedValue;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.RepeatedTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** {@code operand IN (values)}. */
public final class InLists {
    /** Below this size, comparing with each value costs less than building a hash set for every execution. */
    static final int MIN_HASHED_SIZE = 8;

    private InLists() {}

    public static Expression create(Expression tested, List<Expression> listedValues) {
        Expression operand = listedValues.size() > 1 && Comparisons.comparesPlaceholderAsNumber(tested, listedValues)
                ? Coercions.coerceTo(tested, SqlType.DOUBLE)
                : ListedStrings.toCommonType(tested, listedValues);
        List<Expression> values = prepareValues(operand, listedValues);
        if (values.size() >= MIN_HASHED_SIZE
                && Variability.CONSTANT.combineWith(values).isFixedInStatement()) {
            List<SqlType> types = values.stream()
                    .map(value -> Coercions.getComparisonType(operand, value))
                    .distinct()
                    .toList();
            if (types.size() == 1) {
                return createHashLookup(operand, values, types.getFirst());
            }
        }
        return CachedValue.shareOperand(
                operand,
                shared -> Logic.createOr(values.stream()
                        .map(value -> Comparisons.create(
                                ComparisonOperator.EQUAL,
                                values.size() == 1 ? shared : prepareOperand(shared, value),
                                value))
                        .toList()));
    }

    /** Returns the values with which {@code operand} is compared. A list of one value is an ordinary equality. */
    public static List<Expression> prepareValues(Expression operand, List<Expression> values) {
        return values.size() == 1
                ? values
                : values.stream()
                        .map(value -> ComparisonOperands.prepareListedOperand(value, operand))
                        .map(value -> prepareValue(value, operand))
                        .toList();
    }

    private static Expression prepareValue(Expression value, Expression tested) {
        if (!ColumnConstants.isConverted(value, tested)) {
            return ComparisonOperands.convertTextToTime(value, tested);
        }
        boolean isIntegerYear =
                tested.type().kind() == TypeKind.YEAR && value.type().isInteger();
        return isIntegerYear ? ComparisonOperands.keepOwnType(value, tested) : value;
    }

    private static Expression prepareOperand(Expression operand, Expression value) {
        return ComparisonOperands.keepOwnType(ComparisonOperands.prepareListedOperand(operand, value), value);
    }

    private static Expression createHashLookup(Expression operand, List<Expression> values, SqlType type) {
        Object nullKey = Values.toHashKey(type, null);
        Operand<Set<Object>> keys = Operand.ofNonNull(values.stream()
                        .map(value -> toHashKey(value, operand, type))
                        .toList())
                .mapCached((presentKeys, _) -> {
                    Set<Object> set = new HashSet<>(presentKeys);
                    for (Object key : presentKeys) {
                        if (key instanceof RepeatedTime repeated) {
                            set.addAll(repeated.listOccurrences());
                        }
                    }
                    if (presentKeys.size() < values.size()) {
                        set.add(nullKey);
                    }
                    return set;
                });
        return Derivation.of(SqlType.PREDICATE)
                .apply(toHashKey(operand, values.getFirst(), type), keys, (key, set, _) -> {
                    if (set.contains(key)) {
                        return Logic.TRUE;
                    }
                    return set.contains(nullKey) ? null : Logic.FALSE;
                });
    }

    static Operand<Object> toHashKey(Expression compared, Expression other, SqlType comparisonType) {
        return Operand.asValue(ComparisonOperands.convertOperand(compared, other, comparisonType))
                .map((value, _) -> Values.toHashKey(comparisonType, value));
    }
}
