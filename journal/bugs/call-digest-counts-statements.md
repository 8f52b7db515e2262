# A call's digest counts its statements

**Found by** an independent test (`call_digest_counts_statements`).

**Cause.** Each segment of a call that runs statement by statement has the text of the `CALL`, and was recorded as an execution of it.

**Fix.** Only the first is counted, and the call adds the rest of its time when it ends.

**Test.** `ActivityTablesTest.callOfSeveralStatementsCountsOnceWithAllOfItsTime`.
