package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** Whether {@code source} has a row. */
public record ExistsSubquery(RowSource source) implements Expression {
    @Override
    public SqlType type() {
        return SqlType.PREDICATE;
    }

    @Override
    public boolean nullable() {
        return false;
    }

    @Override
    public Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        return isTrue(frame, context) ? 1L : 0L;
    }

    @Override
    public boolean isTrue(@Nullable Object[] frame, EvaluationContext context) {
        return !source.produceRows(frame, (StatementContext) context, () -> false);
    }
}
