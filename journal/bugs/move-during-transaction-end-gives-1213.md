# A request with a later ROLLBACK got 1213 in a blip

**Found by** an independent test of the router.

**Symptom.** After a row lock, `SET @cart = 1; ROLLBACK` got 1213 if its response was late.

**Cause.** The old node had released the locks, so the next one could not replay the transaction, which the first statement needs.

**Fix.** Such a `ROLLBACK` undoes the writes, and releases the locks with an [empty writeset](lock-only-commit-fails-after-move.md). Its outcome continues the request at the `ROLLBACK`.
For that, `ROLLBACK AND CHAIN` without a transaction now keeps the characteristics of `SET TRANSACTION`.

**Rejected.** Pinning the request first. The routed simulation showed that a crash then closes the session.

**Test.** `SessionMoveFaultTest.requestThatEndsATransactionSurvivesALateResponse` and `chainedRollbackKeepsTheIsolationLevelAfterALateResponse`.

**Cost.** The writeset replaces the release, so there is no further round.
