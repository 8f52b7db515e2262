# An interrupted SLEEP fails a replay

**Found by** an independent test of the router.

**Symptom.** `KILL QUERY` ends a `SELECT SLEEP(2)` in a routed transaction that has written. After a pause of its node for 0.8 s, `COMMIT` gets 1213. Without the `KILL` it succeeds.

**Cause.** The interrupted function returns 1, as in MySQL. In a replay, `SessionView.sleep` always reports a complete wait, so the response differs.

**Fix.** From cluster version 4, the result of `SLEEP` in a statement without tables is one of its `StatementInputs`. With tables, an interruption is an error, which the record already has.

**Test.** `SessionMoveFaultTest.transactionMovesAfterAnInterruptedSleep`.

**Cost.** One more value in the transaction's record. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
