# A skipped CONTINUE handler leaked a named lock

Found by an independent test, `skipped_handler_leaks_named_lock`.

**Symptom.** A conflict ended a procedure before its `RELEASE_LOCK`, and the other buyers waited until the connection closed.

**Cause.** The [first fix](call-hides-lost-transaction.md) for hidden conflicts skipped `CONTINUE` handlers for `SQLEXCEPTION`, which are the usual way to reach a cleanup.

**Fix.** Every handler runs, and the [unresolved error](exit-handler-hides-conflict.md) alone keeps the call from writing or succeeding. That rule changed in four ways:

- Handlers get up to 1,000 refusals instead of one, so that the cleanup is reached.
- Plain reads run. A refused `OPEN` would leave a `FETCH` loop spinning under its generic handler.
- `START TRANSACTION` resolves nothing, since it implies a commit. A batch loop would otherwise drop a failed commit silently.
- The `ROLLBACK` of a generic `CONTINUE` handler resolves the error only within that handler.

**Test.** `CallRepetitionTest.continueHandlerReachesTheCleanupAfterAConflict`.

An independent test of this fix (`signal_after_rollback_hides_conflict`) lost a payment: a `CONTINUE` handler rolled back and then left by `SIGNAL`, so the conflict stayed resolved for its caller.
Any error within such a handler now restores it. That case of `conflictThatAGenericHandlerHidesFailsTheCall` failed before.
