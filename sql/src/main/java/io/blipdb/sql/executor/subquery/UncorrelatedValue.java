package io.blipdb.sql.executor.subquery;

import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Evaluates an uncorrelated subquery once per execution, when it is first needed. */
public record UncorrelatedValue(Expression expression, int stateSlot) implements Expression {
    @Override
    public SqlType type() {
        return expression.type();
    }

    @Override
    public boolean nullable() {
        return expression.nullable();
    }

    @Override
    public Coercibility coercibility() {
        return expression.coercibility();
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] frame, EvaluationContext context) {
        if (frame[stateSlot] instanceof Optional<?> cached) {
            return cached.orElse(null);
        }
        Object value = expression.evaluate(frame, context);
        frame[stateSlot] = Optional.ofNullable(value);
        return value;
    }
}
