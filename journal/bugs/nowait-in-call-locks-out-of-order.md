# A read that does not wait locks before the earlier statements of its call

Open, as `nowait_in_call_locks_out_of_order`. Found by an independent test; release 0.4.0 has such deadlocks under load too.

A procedure updates row 1, and then reads row 2 with `NOWAIT` or `SKIP LOCKED`. While it waits for row 1 it already holds row 2, so a transaction that locks both in that order deadlocks with it.
`OpenTransactionCallTest.readThatDoesNotWaitLocksAfterTheEarlierStatements` is the expected failure.

The likely cause is that such a read requests its lock during the segment, whereas the locks of the earlier statements are requested at its end. Ending a segment that has locked before such a read
(`CallSegment.needsNewSnapshot`) should order them, at the cost of a round, and of a real transaction for a procedure with its own `BEGIN`. That has not been tried or measured.
