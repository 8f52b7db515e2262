package io.blipdb.sql.expression;

import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;

/** The session state on which the types of expressions depend. */
public interface BindingContext {
    SqlType getParameterType(int index);

    default ParameterDerivation getParameterDerivation() {
        return ParameterDerivation.DISABLED;
    }

    /** Returns {@code collation_connection}, the collation of string literals. */
    Collation getConnectionCollation();

    /**
     * Returns the type of the variable's current value, or else of its first recorded assignment, or else NULL. A plan that
     * asks for it must not be cached.
     */
    SqlType getUserVariableType(String name);

    /** Records that the statement assigns a value of {@code type} to the user variable {@code name}. */
    default void recordAssignment(String name, SqlType type) {}

    /** Throws error 1193 if there is no such variable. */
    SqlType getSystemVariableType(VariableScope scope, String name);

    /** Returns whether {@code sql_mode} contains the flag {@code name}. The plan is valid only while that holds. */
    boolean hasSqlMode(String name);

    /** Returns false for the expressions of a table definition, whose results must not depend on a session. */
    default boolean hasSession() {
        return true;
    }
}
