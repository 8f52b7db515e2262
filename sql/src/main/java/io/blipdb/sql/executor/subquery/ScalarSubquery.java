package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value of {@code column} in the only row of {@code source}, or NULL if there is no row. */
public record ScalarSubquery(RowSource source, Expression column) implements Expression {
    @Override
    public SqlType type() {
        return column.type().withoutTruthMarker();
    }

    @Override
    public Coercibility coercibility() {
        return column.coercibility();
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        List<@Nullable Object> values = new ArrayList<>(1);
        source.produceRows(frame, (StatementContext) context, () -> {
            if (!values.isEmpty()) {
                throw new SqlException(ErrorCode.SUBQUERY_NO_1_ROW);
            }
            return values.add(column.evaluate(frame, context));
        });
        return values.isEmpty() ? null : values.getFirst();
    }
}
