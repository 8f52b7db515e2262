# A blip takes the locks of a routed transaction whose replay differs (open)

**Found by** an independent test of the core.

**Symptom.** At `READ COMMITTED` or `REPEATABLE READ`, a routed transaction locks an order and reads a counter, which another session then changes. After a pause of its node for 0.5 s, a second client
gets the order's lock, and the holder's next statement gets 1213. A direct connection commits. The same happens if another session holds `LOCK TABLES ... WRITE` on the counter's table, and after
`SKIP LOCKED` has returned the transaction's own row of a table without a primary key.

**Cause.** `RoutedSession.onChannelFailing` probes only for a transaction that has only read. Any other leaves its node at once, and is rolled back if its replay differs.
`TableLockWait` fails a replay that meets a table lock. The third case was not traced.

**Open.** No fix was tried.

**Test.** `RoutedLockKnownIssuesTest.holderOfARowLockCommitsAfterABlip`, expected to fail.
