# A replay stores another ROW_COUNT() after a ping

**Found by** an independent test (`replay_forgets_ping_before_row_count`). An `INSERT` of `ROW_COUNT()` after `COM_PING` stored 1 instead of 0, and a `SELECT` of it caused a needless 1213.

**Cause.** A ping clears the count, and is not in the transaction's record.

**Fix.** In a client's statement the value is a recorded input, like a random number. The earlier responses that it derives from are compared anyway. Within a stored program it is still computed again,
so a program that reads it before its own first statement can still see the earlier count in a replay.

The first version did not recognize the statements of a procedure, and gave all of them the first count of their call. That sold a seat twice. CI and an independent test (`row_count_repeats_in_call`) found it before any release.
The test for a program is corrected, and each evaluation is now recorded by itself, so an original execution always gets the true count.

**Tests.** `TransactionReplayTest.replayRepeatsTheRowCountThatAPingHasCleared` and `programComputesEachRowCountAgainInAReplay`.
