package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;

/** The precedence of an operand's collation, strongest first. The ordinal is the result of COERCIBILITY(). */
public enum Coercibility {
    EXPLICIT,
    NONE,
    IMPLICIT,
    SYSTEM_CONSTANT,
    LITERAL,
    NUMERIC,
    IGNORABLE;

    /** Returns whether the collation of a column takes precedence over that of a string with this coercibility. */
    public boolean yieldsToColumn() {
        return this == SYSTEM_CONSTANT || this == LITERAL;
    }

    /** Returns this coercibility if {@code type} has a collation, and otherwise the one that the type implies. */
    public Coercibility adjustTo(SqlType type) {
        if (type.kind() == TypeKind.NULL) {
            return IGNORABLE;
        }
        return type.isString() || type.kind() == TypeKind.JSON || type.kind() == TypeKind.BIT ? this : NUMERIC;
    }
}
