package io.blipdb.sql.expression;

import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An expression whose value is kept in the execution cache after its first evaluation. */
public final class CachedValue implements Evaluator {
    private static final Object NULL_VALUE = new Object();

    private final Expression source;

    private CachedValue(Expression source) {
        this.source = source;
    }

    /** Evaluates {@code source} once per execution if its value does not depend on the row. */
    public static Expression cacheIfFixed(Expression source) {
        return source.variability().isFixedInStatement() ? new CachedValue(source).toExpression() : source;
    }

    /** Builds an expression that refers to {@code operand} several times but evaluates it once, as BETWEEN does. */
    public static Expression shareOperand(Expression operand, Function<Expression, Expression> bodyFactory) {
        return shareOperand(operand, false, bodyFactory);
    }

    /** If {@code exposesBranches}, a DECIMAL selection stays one, so that its readers can use the scale of each branch. */
    public static Expression shareOperand(
            Expression operand, boolean exposesBranches, Function<Expression, Expression> bodyFactory) {
        if (Coercions.isLeaf(operand)) {
            return bodyFactory.apply(operand);
        }
        CachedValue shared = new CachedValue(operand);
        Expression body = bodyFactory.apply(shared.toExpression());
        return exposesBranches
                        && body instanceof CaseSelection selection
                        && body.type().kind() == TypeKind.DECIMAL
                ? selection.mapFirstCondition(shared::clearValueBefore)
                : shared.clearValueBefore(body);
    }

    private Expression clearValueBefore(Expression body) {
        return replaceEvaluator(body, (row, context) -> {
            context.getExecutionCache().remove(this);
            return body.evaluate(row, context);
        });
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = context.getExecutionCache().get(this);
        if (value == null) {
            value = Objects.requireNonNullElse(source.evaluate(row, context), NULL_VALUE);
            context.getExecutionCache().put(this, value);
        }
        context.countRead(value);
        return NULL_VALUE.equals(value) ? null : value;
    }

    private Expression toExpression() {
        return replaceEvaluator(source, this);
    }

    private static Expression replaceEvaluator(Expression model, Evaluator evaluator) {
        return Derivation.of(model.type())
                .withInheritedNullability()
                .withPlaceholderResults(model.type().isTemporal() ? model.placeholderResults() : List.of())
                .build(List.of(model), evaluator);
    }
}
