# A warning after a handler's ROLLBACK hides a conflict

**Found by** an independent test (`warning_after_rollback_hides_conflict`). A `CALL` and its `COMMIT` succeeded without the payment that a conflict had rolled back.

**Cause.** A `CONTINUE` handler's `ROLLBACK` [resolves a conflict only within that handler](skipped-handler-leaks-named-lock.md). The conflict was restored at that handler's end and at an error,
but not when an outer `EXIT` handler for a warning or `NOT FOUND` removed it.

**Fix.** Every handler that ends restores it. `Interpreter.endHandler` is the only code that removes active handlers, and an error is the only other way out of a procedure's handler.

**Test.** `CallRepetitionTest.warningThatExitsAContinueHandlerAfterItsRollbackKeepsTheConflict` failed before.
