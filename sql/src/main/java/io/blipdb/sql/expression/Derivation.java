package io.blipdb.sql.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Comparators;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds an expression from its operands, deriving its nullability, variability and coercibility from theirs. */
public final class Derivation {
    /** A computation on one value that is not NULL. */
    public interface Unary<A> {
        @Nullable
        Object apply(A value, EvaluationContext context);
    }

    /** A computation on two values that are not NULL. */
    public interface Binary<A, B> {
        @Nullable
        Object apply(A first, B second, EvaluationContext context);
    }

    /** A computation on three values that are not NULL. */
    public interface Ternary<A, B, C> {
        @Nullable
        Object apply(A first, B second, C third, EvaluationContext context);
    }

    private record Derived(
            SqlType type,
            boolean nullable,
            Variability variability,
            Coercibility coercibility,
            List<ParameterValue> placeholderResults,
            boolean hasDoubleText,
            Evaluator evaluator)
            implements Expression {
        @Override
        public SqlType getTextType() {
            return hasDoubleText && type.kind() == TypeKind.FLOAT ? Coercions.getNumericType(type) : type;
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            // An operand can be shared, so the count of evaluations may be exponential in the size of the plan.
            context.countComparisons(1);
            return evaluator.evaluate(row, context);
        }
    }

    private final SqlType type;
    private boolean nullable = true;
    private boolean inheritsNullability;
    private Variability variability = Variability.CONSTANT;
    private @Nullable Coercibility coercibility;
    private List<ParameterValue> placeholderResults = List.of();
    private boolean hasDoubleText;

    private Derivation(SqlType type) {
        this.type = type;
    }

    public static Derivation of(SqlType type) {
        return new Derivation(type);
    }

    public Derivation withNullable(boolean isNullable) {
        nullable = isNullable;
        return this;
    }

    /** Declares that the result is NULL only if an operand is. */
    public Derivation withInheritedNullability() {
        inheritsNullability = true;
        return this;
    }

    /** Declares that the result varies at least as often as {@code minimum}, whatever the operands are. */
    public Derivation withVariability(Variability minimum) {
        variability = minimum;
        return this;
    }

    public Derivation withCoercibility(Coercibility fixed) {
        coercibility = fixed;
        return this;
    }

    /** Declares that the result has the text of {@code operands}, so it has no collation if theirs conflict. */
    public Derivation withTextOf(List<Expression> operands) {
        return Collations.findResultCoercibility(operands) == Coercibility.NONE
                ? withCoercibility(Coercibility.NONE)
                : this;
    }

    /** See {@link Expression#placeholderResults}. */
    public Derivation withPlaceholderResults(List<ParameterValue> placeholders) {
        placeholderResults = placeholders;
        return this;
    }

    /** Declares that a string function reads a FLOAT result as a DOUBLE. */
    public Derivation withDoubleText() {
        hasDoubleText = true;
        return this;
    }

    /** Builds an expression whose {@code evaluator} evaluates the {@code operands} and handles NULL itself. */
    public Expression build(List<Expression> operands, Evaluator evaluator) {
        PlanningMemory.countStep();
        Coercibility strongest = Comparators.min(Coercions.findStrongestCoercibility(operands), Coercibility.LITERAL);
        return new Derived(
                type,
                inheritsNullability ? operands.stream().anyMatch(Expression::nullable) : nullable,
                variability.combineWith(operands),
                Objects.requireNonNullElse(coercibility, strongest).adjustTo(type),
                placeholderResults,
                hasDoubleText,
                type.family() == TypeFamily.BINARY ? encodeByteViews(evaluator) : evaluator);
    }

    /** Builds an expression that is NULL if its operand is. The other {@code apply} methods do so for each operand. */
    public <A> Expression apply(Operand<A> operand, Unary<A> function) {
        return build(List.of(operand.expression()), (row, context) -> {
            A value = operand.evaluate(row, context);
            return value == null ? null : function.apply(value, context);
        });
    }

    public <A, B> Expression apply(Operand<A> first, Operand<B> second, Binary<A, B> function) {
        return build(List.of(first.expression(), second.expression()), (row, context) -> {
            A firstValue = first.evaluate(row, context);
            B secondValue = second.evaluate(row, context);
            return firstValue == null || secondValue == null ? null : function.apply(firstValue, secondValue, context);
        });
    }

    public <A, B, C> Expression apply(
            Operand<A> first, Operand<B> second, Operand<C> third, Ternary<A, B, C> function) {
        return build(List.of(first.expression(), second.expression(), third.expression()), (row, context) -> {
            A firstValue = first.evaluate(row, context);
            B secondValue = second.evaluate(row, context);
            C thirdValue = third.evaluate(row, context);
            return firstValue == null || secondValue == null || thirdValue == null
                    ? null
                    : function.apply(firstValue, secondValue, thirdValue, context);
        });
    }

    /** Lets one implementation serve text and bytes: reverses the view of bytes that {@link Operand#asString} gives. */
    private static Evaluator encodeByteViews(Evaluator evaluator) {
        return (row, context) -> {
            Object value = evaluator.evaluate(row, context);
            return value instanceof String view ? view.getBytes(ISO_8859_1) : value;
        };
    }
}
