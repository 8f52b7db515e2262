package io.blipdb.sql.binder;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import org.jspecify.annotations.Nullable;

/** Binds the nodes whose meaning depends on the enclosing statement. */
@FunctionalInterface
public interface Scope {
    /** A scope without columns, subqueries or aggregates. */
    Scope EMPTY = _ -> null;

    /**
     * Returns the bound form of {@code node}, or null to leave it to the binder, which asks here first for every node.
     * A column, subquery, aggregate or window call that the scope declines is an error.
     */
    @Nullable
    Expression bindSpecial(ExpressionNode node);

    /** Returns the account that the current expressions run as, or null if that is the session's. */
    default @Nullable AccountName findDefiner() {
        return null;
    }

    /** Returns the database of the enclosing view's unqualified names, or null outside a view. */
    default @Nullable String findViewDatabase() {
        return null;
    }

    /** Classifies {@code node} if it is a name or a bound subquery, without binding it again. */
    default JsonText classifyJsonText(ExpressionNode node) {
        return JsonText.PLAIN;
    }
}
