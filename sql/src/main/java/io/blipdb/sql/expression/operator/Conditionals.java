package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.CaseSelection;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Collations;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.PlaceholderResults;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;

/** CASE, on which IF and NULLIF are built, and COALESCE. */
public final class Conditionals {
    private Conditionals() {}

    /** Selects the result of the first true condition. {@code results} has one more element, the ELSE result. */
    public static Expression createCase(List<Expression> conditions, List<Expression> results) {
        // Unlike WHERE and the logical operators, a branch takes a document as its number.
        List<Expression> truthValues = conditions.stream()
                .map(condition -> condition.type().kind() == TypeKind.JSON
                        ? Coercions.coerceTo(condition, SqlType.DOUBLE)
                        : condition)
                .toList();
        return new CaseSelection(Coercions.unifyTypes(results), truthValues, results);
    }

    public static Expression createCoalesce(List<Expression> operands) {
        SqlType type = Coercions.unifyTypes(operands);
        List<Expression> alternatives = operands.stream()
                .map(operand -> Coercions.coerceResult(operand, type))
                .toList();
        List<Expression> checkedLiterals = Collations.checkLiterals(operands, type);
        return Derivation.of(type)
                .withTextOf(operands)
                .withDoubleText()
                .withPlaceholderResults(PlaceholderResults.findPlaceholders(operands))
                .withNullable(alternatives.stream().allMatch(Expression::nullable))
                .build(operands, (row, context) -> {
                    Collations.evaluateChecks(checkedLiterals, row, context);
                    Object value = null;
                    for (int i = 0; value == null && i < alternatives.size(); i++) {
                        value = alternatives.get(i).evaluate(row, context);
                    }
                    return value;
                });
    }
}
