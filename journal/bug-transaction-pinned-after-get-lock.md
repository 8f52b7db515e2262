# An external effect pins a session for its whole transaction (open in part)

**Found by** an independent test of the router.

**Symptom.** After `GET_LOCK` or `LOAD DATA LOCAL` in a transaction, a crash of the node closed the idle routed session. `RELEASE_LOCK`, `KILL`, `SET GLOBAL` and `SETVAL` do the same.

**Cause.** Such a statement discards the transaction's record, and a session without one is not exported.

**Fixed** for [`GET_LOCK`](bug-routed-named-lock-holder-is-closed.md). The others cannot be replayed in that way: the file is not recorded, and a replay after `RELEASE_LOCK` would run without its lock.

**Not built.** Such a session could move with its transaction aborted, and get 1213. It must do so only when its node is lost, or a blip would cause an error, so the router needs a second kind of movability.
Today the connection closes and the transaction is rolled back; nothing commits in part.

**Test.** `SessionMoveFaultTest.idleTransactionAfterAnExternalEffectOutlivesItsNode`, expected to fail.
