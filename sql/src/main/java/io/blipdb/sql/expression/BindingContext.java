package io.blipdb.sql.expression;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Returns the call of a stored function, or null if there is none with that name. The caller is {@code definer} unless that is null. */
    default @Nullable Expression bindStoredFunction(
            TableName name, List<Expression> arguments, @Nullable AccountName definer) {
        return null;
    }

    /** Follows the binding of each {@code node}, and returns the expression that stands for it. */
    default Expression finishBinding(ExpressionNode node, Expression bound) {
        return bound;
    }

    /** Returns the database of the routines whose names have none. */
    default @Nullable String getDefaultDatabase() {
        return null;
    }

    /** Throws error 1193 if there is no such variable. */
    SqlType getSystemVariableType(VariableScope scope, String name);

    /** Returns whether {@code sql_mode} contains the flag {@code name}. The plan is valid only while that holds. */
    boolean hasSqlMode(String name);

    /** Returns false for the expressions of a table definition, whose results must not depend on a session. */
    default boolean hasSession() {
        return true;
    }
}
