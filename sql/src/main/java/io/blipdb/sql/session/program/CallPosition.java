package io.blipdb.sql.session.program;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a CALL continues. Nothing changes {@code stack}, so the statement that starts there can be executed repeatedly.
 *
 * @param standaloneKeys the plan keys of the statements that have turned out to need a statement of their own
 * @param isStepwise whether every statement that uses data is one such, so that each error reaches the handlers of its statement
 * @param pendingResult the result of the standalone statement that the top frame waits for
 */
public record CallPosition(
        CallStack stack,
        long rowCount,
        Set<String> standaloneKeys,
        boolean isStepwise,
        @Nullable StatementResult pendingResult) {
    public CallPosition withResult(StatementResult result) {
        return new CallPosition(stack, rowCount, standaloneKeys, isStepwise, result);
    }

    public CallPosition toStepwise() {
        return new CallPosition(stack, rowCount, standaloneKeys, true, pendingResult);
    }

    public CallPosition withFrame(Frame callee) {
        CallStack extended = stack.copy();
        extended.pushFrame(callee);
        return new CallPosition(extended, rowCount, standaloneKeys, isStepwise, null);
    }
}
