# An EXIT handler hid a conflict from its caller

Found by an independent test, `conflict_swallowed_by_exit_handler`.

**Symptom.** A conflict rolled back a payment. The seat was booked all the same, and `CALL` and `COMMIT` succeeded.

**Cause.** The 1213 that MySQL lacks skipped only `CONTINUE` handlers. An `EXIT` handler of a nested procedure or an inner block also lets the call go on,
and `RESIGNAL` raised the error for any handler.

**Fix.** The interpreter remembers such an error as unresolved when a handler that does not name it takes it. The call then runs stepwise, its statements with tables and
`COMMIT` get the error, and it ends with it. `ROLLBACK`, `START TRANSACTION` or a handler that names the error resolves it. `RESIGNAL` keeps the restriction.
The second refused statement ends the call, so a loop that retries under a generic handler terminates.

**Rejected.** Leaving the session's transaction aborted: a handler that names 1213 and repeats its statement would never succeed. State in the call's stack is also part of its checkpoints.

**Cost.** A call whose generic handler does not roll back now gives 1213 where it returned a status of its own. After such an error the rest of a call takes a client's rounds.

**Tests.** `CallRepetitionTest.conflictThatAGenericHandlerHidesFailsTheCall` and `callContinuesAfterItHasResolvedAConflict`.
