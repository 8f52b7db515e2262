package io.blipdb.sql.expression;

import com.google.common.collect.Comparators;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** CASE: the result of the first true condition. {@code results} has one more element, the ELSE result. */
public final class CaseSelection implements Expression {
    private final SqlType type;
    private final List<Expression> conditions;
    private final List<Expression> results;
    private final Expression[] convertedResults;
    private final boolean nullable;
    private final List<ParameterValue> placeholderResults;
    private final List<Expression> checkedLiterals;
    private final Variability variability;
    private final Coercibility coercibility;

    public CaseSelection(SqlType type, List<Expression> conditions, List<Expression> results) {
        this.type = type;
        this.conditions = conditions;
        this.results = results;
        convertedResults = results.stream()
                .map(result -> Coercions.coerceResult(result, type))
                .toArray(Expression[]::new);
        placeholderResults = PlaceholderResults.findPlaceholders(results);
        checkedLiterals = Collations.checkLiterals(results, type);
        nullable = Arrays.stream(convertedResults).anyMatch(Expression::nullable);
        variability = Variability.CONSTANT.combineWith(conditions).combineWith(results);
        coercibility = Comparators.min(Collations.findResultCoercibility(results), Coercibility.LITERAL)
                .adjustTo(type);
    }

    /** Returns this DECIMAL selection with each result rounded to, and displayed with, its own scale. */
    public CaseSelection keepBranchScales() {
        return new CaseSelection(
                type.withoutPadding(),
                conditions,
                results.stream()
                        .map(result -> result instanceof CaseSelection nested && nested.type.kind() == TypeKind.DECIMAL
                                ? nested.keepBranchScales()
                                : Coercions.roundToScale(result))
                        .toList());
    }

    CaseSelection mapFirstCondition(UnaryOperator<Expression> mapper) {
        List<Expression> mappedConditions = new ArrayList<>(conditions);
        mappedConditions.set(0, mapper.apply(conditions.getFirst()));
        return new CaseSelection(type, mappedConditions, results);
    }

    CaseSelection convertResults(SqlType target) {
        return new CaseSelection(target, conditions, results);
    }

    @Override
    public List<ParameterValue> placeholderResults() {
        return placeholderResults;
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        context.countComparisons(1);
        Collations.evaluateChecks(checkedLiterals, row, context);
        int index = 0;
        while (index < conditions.size() && !conditions.get(index).isTrue(row, context)) {
            index++;
        }
        return convertedResults[index].evaluate(row, context);
    }

    @Override
    public SqlType type() {
        return type;
    }

    @Override
    public boolean nullable() {
        return nullable;
    }

    @Override
    public Variability variability() {
        return variability;
    }

    @Override
    public Coercibility coercibility() {
        return coercibility;
    }
}
