# A blip takes the locks of a routed transaction whose replay differs (open)

**Found by** an independent test of the core.

**Symptom.** At `READ COMMITTED` or `REPEATABLE READ`, a routed transaction locks an order and reads a counter, which another session then changes. After a pause of its node for 0.5 s, a second client
gets the order's lock, and the holder's next statement gets 1213. A direct connection commits. The same happens if another session holds `LOCK TABLES ... WRITE` on the counter's table.

**Cause.** `RoutedSession.onChannelFailing` probes only for a transaction that has only read. Any other leaves its node at once, and is rolled back if its replay differs.
`TableLockWait` fails a replay that meets a table lock. A [third case](bug-move-changes-hidden-row-ids.md) is fixed.

**Open.** No fix was tried. A probe for writers would have to replay without row locks, because taking them over ends the original transaction,
and then take them over and validate its snapshot when it is promoted.

**Test.** `RoutedLockKnownIssuesTest.holderOfARowLockCommitsAfterABlip`, expected to fail.
