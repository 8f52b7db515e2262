package io.blipdb.sql.binder;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.SessionFunctions;
import io.blipdb.sql.parser.tree.ExpressionNode;
import org.jspecify.annotations.Nullable;

/** The functions that describe the definer, not the session, within a view with SQL SECURITY DEFINER. */
public final class DefinerFunctions {
    private DefinerFunctions() {}

    /** Returns null if {@code definer} is null or {@code node} is not a call of such a function. */
    public static @Nullable Expression bindCall(ExpressionNode node, @Nullable AccountName definer) {
        return definer != null
                        && node instanceof ExpressionNode.FunctionCall call
                        && call.name().equalsIgnoreCase("current_user")
                ? SessionFunctions.createCurrentUser(definer)
                : null;
    }
}
