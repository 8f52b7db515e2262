package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound, immutable and thread-safe expression. Other packages implement it for subqueries and session state. */
public interface Expression {
    SqlType type();

    /** Returns a value in the representation of {@link #type()}, or null for SQL NULL. */
    @Nullable
    Object evaluate(@Nullable Object[] row, EvaluationContext context);

    /** Returns whether the value is neither NULL nor zero, as WHERE requires. */
    default boolean isTrue(@Nullable Object[] row, EvaluationContext context) {
        return Conversions.isTrue(evaluate(row, context), type(), context);
    }

    default boolean nullable() {
        return true;
    }

    default Variability variability() {
        return Variability.ROW;
    }

    default Coercibility coercibility() {
        return Coercibility.IMPLICIT.adjustTo(type());
    }

    /** Returns the placeholders that this expression can return if it is a conditional. */
    default List<ParameterValue> placeholderResults() {
        return List.of();
    }

    /** Returns the type whose format a string function gives the value. It has the family of {@link #type()}. */
    default SqlType getTextType() {
        return type();
    }
}
