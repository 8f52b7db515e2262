# A replay stores another ROW_COUNT() after a ping

**Found by** an independent test (`replay_forgets_ping_before_row_count`). An `INSERT` of `ROW_COUNT()` after `COM_PING` stored 1 instead of 0, and a `SELECT` of it caused a needless 1213.

**Cause.** A ping clears the count, and is not in the transaction's record.

**Fix.** In a client's statement the value is a recorded input, like a random number. The earlier responses that it derives from are compared anyway. Within a stored program it is still computed again,
so a program that reads it before its own first statement can still see the earlier count in a replay.

**Test.** `TransactionReplayTest.replayRepeatsTheRowCountThatAPingHasCleared`.
