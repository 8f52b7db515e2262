package io.blipdb.sql.executor.operator;

import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes on the rows for which every condition is true. */
public record Filter(RowSource input, Expression[] conditions) implements RowSource {
    /** Returns {@code input} itself if there are no conditions. */
    public static RowSource of(RowSource input, List<Expression> conditions) {
        return conditions.isEmpty() ? input : new Filter(input, conditions.toArray(Expression[]::new));
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return input.produceRows(frame, context, filterRows(conditions, frame, context, consumer));
    }

    /** Returns a consumer that passes the rows for which all {@code conditions} are true to {@code consumer}. */
    static RowConsumer filterRows(
            Expression[] conditions, @Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        return conditions.length == 0
                ? consumer
                : () -> {
                    for (Expression condition : conditions) {
                        if (!condition.isTrue(frame, context)) {
                            return true;
                        }
                    }
                    return consumer.acceptRow();
                };
    }
}
