package io.blipdb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a stored function. {@code viewDefiner} is the account of an enclosing view, or null for the statement's. */
public record StoredFunctionCall(
        CompiledProgram function,
        List<Expression> arguments,
        SqlType type,
        Variability variability,
        @Nullable AccountName viewDefiner)
        implements Expression {
    /** Only a DETERMINISTIC function that writes nothing may be evaluated less often than once for each row. */
    public static StoredFunctionCall bindCall(
            Routine routine, List<Expression> arguments, @Nullable AccountName viewDefiner, Catalog catalog) {
        CompiledProgram function = CompiledProgram.ofRoutine(routine);
        function.checkArgumentCount(arguments.size());
        var effects = new ProgramEffects(catalog);
        effects.addProgram(function);
        return new StoredFunctionCall(
                function,
                arguments,
                requireNonNull(routine.returnType()),
                routine.deterministic() && !effects.writesData()
                        ? Variability.STATEMENT.combineWith(arguments)
                        : Variability.VOLATILE,
                viewDefiner);
    }

    @Override
    public Coercibility coercibility() {
        return Coercibility.LITERAL.adjustTo(type);
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return ProgramCaller.of(context).callFunction(function, arguments, row, viewDefiner);
    }
}
