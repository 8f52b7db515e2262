package io.blipdb.sql.expression.operator;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** {@code (a, b) IN ((1, 2), (3, 4))}. A hash table selects the rows of a long list with which to compare. */
public final class RowInLists {
    private RowInLists() {}

    public static Expression create(List<Expression> operand, List<List<Expression>> rows) {
        List<Expression> comparisons = rows.stream()
                .map(row -> Comparisons.createRowComparison(ComparisonOperator.EQUAL, operand, row))
                .toList();
        for (int position = 0; position < operand.size() && rows.size() > 1; position++) {
            int elementIndex = position;
            if (!ListedStrings.comparesPairwise(
                    operand.get(position), Lists.transform(rows, row -> row.get(elementIndex)))) {
                throw SqlException.unsupported(
                        "a row IN list that mixes collations, or dates and strings, at one position");
            }
        }
        Expression anyEqual = Logic.createOr(comparisons);
        Map<Integer, SqlType> types = new LinkedHashMap<>();
        IntStream.range(0, operand.size())
                .filter(position -> isHashable(operand.get(position), Lists.transform(rows, row -> row.get(position))))
                .forEach(position -> types.put(
                        position,
                        Coercions.getComparisonType(
                                operand.get(position), rows.getFirst().get(position))));
        if (types.isEmpty()) {
            return anyEqual;
        }
        Operand<List<Object>> operandKey = createKey(operand, rows.getFirst(), types);
        Operand<ListMultimap<List<Object>, Expression>> table = Operand.ofAll(
                        rows.stream().map(row -> createKey(row, operand, types)).toList())
                .mapCached((keys, _) -> indexComparisons(keys, comparisons));
        return Derivation.of(SqlType.PREDICATE).withInheritedNullability().build(List.of(anyEqual), (row, context) -> {
            List<Object> key = operandKey.evaluate(row, context);
            ListMultimap<List<Object>, Expression> comparisonsByKey = table.evaluate(row, context);
            if (key == null || comparisonsByKey == null) {
                // With a NULL on either side, rows that have other keys can make the result UNKNOWN.
                return anyEqual.evaluate(row, context);
            }
            return comparisonsByKey.containsKey(key)
                    ? Logic.createOr(comparisonsByKey.get(key)).evaluate(row, context)
                    : Logic.FALSE;
        });
    }

    private static boolean isHashable(Expression operand, List<Expression> values) {
        return values.size() >= InLists.MIN_HASHED_SIZE
                && operand instanceof RowValue
                && (operand.type().isInteger() || operand.type().isString())
                && Variability.CONSTANT.combineWith(values).isFixedInStatement()
                && values.stream()
                        .allMatch(
                                value -> value.type().family() == operand.type().family())
                && values.stream()
                                .map(value -> Coercions.getComparisonType(operand, value))
                                .distinct()
                                .count()
                        == 1;
    }

    /**
     * Returns the hash keys of the {@code elements} for a comparison with {@code others}. {@code types} has the
     * comparison type of each hashed position.
     */
    private static Operand<List<Object>> createKey(
            List<Expression> elements, List<Expression> others, Map<Integer, SqlType> types) {
        return Operand.ofAll(types.entrySet().stream()
                .map(entry ->
                        InLists.toHashKey(elements.get(entry.getKey()), others.get(entry.getKey()), entry.getValue()))
                .toList());
    }

    private static ListMultimap<List<Object>, Expression> indexComparisons(
            List<List<Object>> keys, List<Expression> comparisons) {
        ListMultimap<List<Object>, Expression> comparisonsByKey = ArrayListMultimap.create();
        for (int index = 0; index < keys.size(); index++) {
            comparisonsByKey.put(keys.get(index), comparisons.get(index));
        }
        return comparisonsByKey;
    }
}
