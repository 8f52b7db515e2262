package io.blipdb.sql.expression;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** Translates the operand of {@code column <operator> operand} into a stored value, from which to build a key. */
@SuppressWarnings("DoNotCallSuggester")
public final class IndexProbe {
    /**
     * A stored value such that no other stored value lies between it and the operand.
     *
     * @param operandOrder zero if the operand equals {@code value}, negative if it is less, positive if it is greater
     */
    public record Bound(Object value, int operandOrder) {}

    private IndexProbe() {}

    /** Returns null if the comparison does not follow the index order, as for a string column and a number. */
    public static @Nullable IndexProbe create(SqlType columnType, Expression operand, boolean isEquality) {
        throw SqlException.unsupported("index probe");
    }

    /** Returns null if the operand is NULL. */
    public @Nullable Bound evaluate(@Nullable Object[] row, EvaluationContext context) {
        throw SqlException.unsupported("index probe");
    }
}
