package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code operands IN (subquery)}. Only if no row matches does it have to tell FALSE from UNKNOWN.
 *
 * @param hasMatch whether a row equals the operands, found through an index or a hash table
 * @param hasUnknownNullRow whether the comparison with a row that contains NULL is UNKNOWN, which decides if no operand is NULL
 * @param hasUnknown whether the comparison with some row is UNKNOWN, which decides if an operand is NULL
 */
public record MembershipSubquery(
        List<Expression> operands, Expression hasMatch, Expression hasUnknownNullRow, Expression hasUnknown)
        implements Expression {
    @Override
    public SqlType type() {
        return SqlType.PREDICATE;
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        if (hasMatch.isTrue(frame, context)) {
            return 1L;
        }
        for (Expression operand : operands) {
            if (operand.evaluate(frame, context) == null) {
                return hasUnknown.isTrue(frame, context) ? null : 0L;
            }
        }
        return hasUnknownNullRow.isTrue(frame, context) ? null : 0L;
    }

    @Override
    public boolean isTrue(@Nullable Object[] frame, EvaluationContext context) {
        return hasMatch.isTrue(frame, context);
    }
}
