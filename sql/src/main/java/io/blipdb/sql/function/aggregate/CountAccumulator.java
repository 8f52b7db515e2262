package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows in which no argument is NULL. */
final class CountAccumulator implements InvertibleAccumulator {
    private final List<Expression> arguments;
    private long rowCount;

    CountAccumulator(List<Expression> arguments) {
        this.arguments = arguments;
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        rowCount += countRow(row, context);
        return 0;
    }

    @Override
    public void removeRow(@Nullable Object[] row, EvaluationContext context) {
        rowCount -= countRow(row, context);
    }

    private int countRow(@Nullable Object[] row, EvaluationContext context) {
        for (Expression argument : arguments) {
            if (argument.evaluate(row, context) == null) {
                return 0;
            }
        }
        return 1;
    }

    @Override
    public Object getResult(EvaluationContext context) {
        return rowCount;
    }
}
