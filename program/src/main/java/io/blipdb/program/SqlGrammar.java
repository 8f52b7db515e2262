package io.blipdb.program;

import java.util.List;
import java.util.function.Function;

/**
 * Parses the SQL within a program into statements of type {@code S}. Each method says what the {@link Outcome} of its
 * statement holds. The implementation also owns the slots, types and values of variables.
 */
public interface SqlGrammar<S> {
    /** A new variable, and the statement that gives it its initial value. */
    record Variable<S>(int slot, S initializer) {}

    /** The operand of a CASE.
     *
     * @param evaluation stores its value, and returns nothing
     * @param comparisonParser parses a WHEN value, into a {@link #parseCondition condition} that compares it with the stored one
     */
    record CaseOperand<S>(S evaluation, Function<VariableNames, S> comparisonParser) {}

    /** Collects the variables to which FETCH or GET DIAGNOSTICS assigns. */
    interface Targets<S> {
        void parseTarget(VariableNames names, boolean allowsUserVariable);

        /** The statement assigns its {@link Request#operands}, and returns nothing. */
        S buildStatement();
    }

    /** Parses one SQL statement, which may become several. They return nothing. */
    List<S> parseStatement(VariableNames names);

    /** Parses the type and the default of DECLARE, and returns one variable for each of {@code variableNames}. */
    List<Variable<S>> parseVariables(List<String> variableNames, VariableNames names);

    /** The statement returns the Integer 0 if the expression is true, and otherwise 1. */
    S parseCondition(VariableNames names);

    CaseOperand<S> parseCaseOperand(VariableNames names);

    /** The statement stores the function's result, and returns nothing. */
    S parseReturnValue(VariableNames names);

    /** Parses a literal or a variable. The statement returns its text, or nothing for NULL. */
    S parseOperand(VariableNames names);

    /** The statement returns one list of values for each row, in any representation that {@link Targets} accepts. */
    S parseCursorQuery(VariableNames names);

    Targets<S> createTargets();
}
