package io.blipdb.sql.routine;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs stored programs within the current statement. The {@link SessionAccess} of every client's statement is one. */
public interface ProgramCaller {
    static ProgramCaller of(EvaluationContext context) {
        return (ProgramCaller) context.getSession();
    }

    /** Evaluates {@code arguments} on {@code row}, and calls {@code function} as {@code viewDefiner} unless that is null. */
    @Nullable
    Object callFunction(
            CompiledProgram function,
            List<Expression> arguments,
            @Nullable Object[] row,
            @Nullable AccountName viewDefiner);

    /** {@code variables} has the columns of OLD and NEW in their slots, and receives their changes. Returns the slots to which NULL was assigned. */
    Set<Integer> fireTrigger(CompiledProgram trigger, @Nullable Object[] variables);
}
