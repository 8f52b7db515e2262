# A replay failed after a batch under COM_SET_OPTION

**Found by** an independent test of transactions.

**Symptom.** A client allowed multiple statements for one batch only. A conflict that changed no result then gave 1213 instead of a commit.

**Cause.** The replay checked the recorded batch against the current option, and got a syntax error.

**Fix.** `StatementRequest` skips that check for a replayed statement, which has passed it already. The replay after a move uses the same code.

**Test.** `TransactionReplayTest.batchIsReplayedAfterMultipleStatementsHaveBeenDisallowed`.

**Cost.** None.
