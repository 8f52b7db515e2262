package io.blipdb.sql.expression;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.SqlType;

/** Inserts implicit conversions into expressions. */
@SuppressWarnings("DoNotCallSuggester")
public final class Coercions {
    private Coercions() {}

    /** Returns {@code operand} converted to {@code target}, without enforcing the target's length or range. */
    public static Expression coerceTo(Expression operand, SqlType target) {
        throw SqlException.unsupported("conversion");
    }

    /** Returns the type to which a comparison converts both operands. */
    public static SqlType getComparisonType(Expression left, Expression right) {
        throw SqlException.unsupported("comparison");
    }
}
