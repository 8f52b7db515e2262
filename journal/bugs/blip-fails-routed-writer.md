# A blip took the locks of a routed transaction whose replay differed

**Found by** an independent test of the core.

**Symptom.** At `READ COMMITTED` or `REPEATABLE READ`, a routed transaction locked an order and read a counter, which another session then changed. After a pause of its node for 0.5 s, a second client
got the order's lock, and the holder's next statement got 1213. A direct connection commits. The same happened if another session held `LOCK TABLES ... WRITE` on the counter's table.

**Cause.** `RoutedSession.onChannelFailing` probed only for a transaction that had only read. Any other left its node at once, and was rolled back if its replay differed.
[Hidden row ids](move-changes-hidden-row-ids.md) were a third trigger.

**Fix.** From cluster version 4 every open transaction is probed. The copy sends no lock command: it counts the locks of the original as its own, and differs if it needs another.
Its promotion takes the locks over and keeps its snapshot, so there is no second replay that could differ. After a differing probe the session stays, with three exceptions:

- The original's locks are gone, for example by a `ROLLBACK` in flight.
- The request in flight has committed. The router asks for that with a fence that leaves the stream open.
- The fault has [outlasted any blip](long-cut-fails-routed-writer.md). The session then leaves with 1213, and keeps its named locks.

**Tests.** `LockHolderMoveTest`. `SessionMoveFaultTest.replayDiffersIfAnotherSessionHasTakenTheLock` expected 1213 after a blip, and now expects it after a crash.

**Cost.** Such a transaction, and those that need its rows, wait for the end of the blip, or 10 s for a node that stays silent. The takeover follows the replay instead of preceding it.
`READY` and `PROBED` have a further field and `Progress` a further flag, which release 0.2.0 ignores; its routers keep the bug.
