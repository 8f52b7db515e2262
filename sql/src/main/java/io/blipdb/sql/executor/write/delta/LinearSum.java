package io.blipdb.sql.executor.write.delta;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.executor.write.delta.RowDelta.Term;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A signed sum of exact numeric columns of one scale, and of exact values that are fixed within a statement. */
record LinearSum(List<ColumnTerm> columns, List<ConstantTerm> constants) {
    /** DOUBLE arithmetic, which a string operand also selects, is exact for integers of several times this size. */
    static final BigDecimal MAX_EXACT_DOUBLE = BigDecimal.TEN.pow(15);

    private static final Pattern SMALL_INTEGER = Pattern.compile("-?[0-9]{1,9}");

    record ColumnTerm(Column column, boolean negated) {}

    record ConstantTerm(Expression value, boolean negated) {}

    /** Returns null if the columns of the two sums differ in scale. */
    @Nullable
    LinearSum combineWith(LinearSum other, boolean subtract) {
        if (!columns.isEmpty() && !other.columns.isEmpty() && getScale() != other.getScale()) {
            return null;
        }
        return new LinearSum(
                Stream.concat(
                                columns.stream(),
                                other.columns.stream()
                                        .map(term -> new ColumnTerm(term.column(), term.negated() != subtract)))
                        .toList(),
                Stream.concat(
                                constants.stream(),
                                other.constants.stream()
                                        .map(term -> new ConstantTerm(term.value(), term.negated() != subtract)))
                        .toList());
    }

    int getScale() {
        return columns.isEmpty() ? 0 : columns.getFirst().column().type().scale();
    }

    List<Term> createTerms() {
        return columns.stream()
                .map(term -> new Term(term.column().slot(), term.negated()))
                .toList();
    }

    /** Returns the sum of the constants in stored units, or null if one is NULL or has more fractional digits. */
    @Nullable
    BigDecimal evaluateConstants(EvaluationContext context) {
        BigDecimal sum = BigDecimal.ZERO;
        for (ConstantTerm term : constants) {
            BigDecimal number = evaluateNumber(term.value(), context);
            if (number == null || number.scale() > getScale()) {
                return null;
            }
            sum = term.negated() ? sum.subtract(number) : sum.add(number);
        }
        return sum.movePointRight(getScale());
    }

    /** Returns null unless SQL computes with the value of {@code constant} exactly. */
    private @Nullable BigDecimal evaluateNumber(Expression constant, EvaluationContext context) {
        return switch (constant.evaluate(new Object[0], context)) {
            case Long integer when integer >= 0 || !constant.type().unsigned() -> BigDecimal.valueOf(integer);
            case BigDecimal decimal -> decimal;
            case Double number
            when getScale() == 0 && number == number.intValue() -> BigDecimal.valueOf(number.intValue());
            case String text when getScale() == 0 && SMALL_INTEGER.matcher(text).matches() -> new BigDecimal(text);
            case null, default -> null;
        };
    }
}
