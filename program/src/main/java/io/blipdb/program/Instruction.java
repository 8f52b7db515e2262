package io.blipdb.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Program}. {@code S} is the type of SQL statements. */
sealed interface Instruction<S> {
    record Execute<S>(S statement) implements Instruction<S> {}

    /** Jumps to the target whose index {@code selector} returns. After an error, CONTINUE goes to {@code end}. */
    record Branch<S>(S selector, List<Label> targets, Label end) implements Instruction<S> {}

    /** Stores the operand of a CASE. After a condition, CONTINUE goes to {@code end}. */
    record EvaluateOperand<S>(S statement, Label end) implements Instruction<S> {}

    record Jump<S>(Label target) implements Instruction<S> {}

    record Return<S>(S statement) implements Instruction<S> {}

    record Fail<S>(ProgramError error) implements Instruction<S> {}

    /** Closes a cursor that an earlier pass through its block has left open. */
    record ResetCursor<S>(int cursorIndex) implements Instruction<S> {}

    record OpenCursor<S>(int cursorIndex, S query) implements Instruction<S> {}

    record FetchRow<S>(int cursorIndex, int targetCount, S store) implements Instruction<S> {}

    record CloseCursor<S>(int cursorIndex) implements Instruction<S> {}

    /** Ends the body of the innermost active handler. */
    record EndHandler<S>() implements Instruction<S> {}

    /** Evaluates an operand of the next {@link Signal} or {@link ReadConditionItems}, and keeps the diagnostics. */
    record PushOperand<S>(S expression, Label end) implements Instruction<S> {}

    /** Takes one operand for each of {@code items}. Only RESIGNAL may lack {@code sqlState}. */
    record Signal<S>(boolean isResignal, @Nullable String sqlState, List<ConditionItem> items)
            implements Instruction<S> {}

    /** Stores the number of conditions or the row count for each of {@code countsConditions}. */
    record ReadStatementItems<S>(boolean isStacked, List<Boolean> countsConditions, S store)
            implements Instruction<S> {}

    /** Stores {@code items} of the condition whose position is the operand. */
    record ReadConditionItems<S>(boolean isStacked, List<ConditionItem> items, S store) implements Instruction<S> {}
}
