package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Filter;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One operand of the top-level AND of a WHERE or ON clause.
 *
 * @param condition null if only {@code restriction} is known, because an enclosing query evaluates the condition
 * @param equality the operands, if the condition is a scalar {@code =}
 * @param isRestrictionExact whether {@code restriction} is equivalent to the condition, not only a consequence of it
 */
public record Conjunct(
        @Nullable Expression condition,
        long dependencies,
        Restriction restriction,
        @Nullable Equality equality,
        boolean isRestrictionExact) {
    /** An expression and its {@link Dependencies}. */
    public record Operand(Expression expression, long dependencies) {}

    /** The operands of {@code =}. */
    public record Equality(Operand left, Operand right) {}

    /** Returns the equality in both directions, or nothing. */
    List<Equality> getSymmetricEqualities() {
        return equality == null
                ? List.of()
                : List.of(equality, new Equality(/* left= */ equality.right, /* right= */ equality.left));
    }

    static RowSource addFilter(RowSource input, List<Conjunct> conjuncts) {
        return Filter.of(input, getConditions(conjuncts));
    }

    static List<Expression> getConditions(List<Conjunct> conjuncts) {
        return conjuncts.stream()
                .flatMap(conjunct -> Optional.ofNullable(conjunct.condition).stream())
                .toList();
    }

    boolean hasKeySubquery() {
        return restriction.streamPredicates().anyMatch(ColumnPredicate::hasSubquery);
    }
}
