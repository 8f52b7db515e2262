package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** CASE, on which IF and NULLIF are built, and COALESCE. */
public final class Conditionals {
    private Conditionals() {}

    /** Selects the result of the first true condition. {@code results} has one more element, the ELSE result. */
    public static Expression createCase(List<Expression> conditions, List<Expression> results) {
        SqlType type = Coercions.unifyTypes(results);
        List<Expression> alternatives = convertAll(results, type);
        return Derivation.of(type)
                .withNullable(alternatives.stream().anyMatch(Expression::nullable))
                .build(Stream.concat(conditions.stream(), results.stream()).toList(), (row, context) -> {
                    int index = 0;
                    while (index < conditions.size() && !conditions.get(index).isTrue(row, context)) {
                        index++;
                    }
                    return alternatives.get(index).evaluate(row, context);
                });
    }

    public static Expression createCoalesce(List<Expression> operands) {
        SqlType type = Coercions.unifyTypes(operands);
        List<Expression> alternatives = convertAll(operands, type);
        return Derivation.of(type)
                .withNullable(alternatives.stream().allMatch(Expression::nullable))
                .build(operands, (row, context) -> {
                    Object value = null;
                    for (int i = 0; value == null && i < alternatives.size(); i++) {
                        value = alternatives.get(i).evaluate(row, context);
                    }
                    return value;
                });
    }

    private static List<Expression> convertAll(List<Expression> operands, SqlType type) {
        return operands.stream()
                .map(operand -> Coercions.coerceFamily(operand, type))
                .toList();
    }
}
