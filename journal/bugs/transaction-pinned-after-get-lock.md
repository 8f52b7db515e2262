# An external effect pins a session for its whole transaction

**Found by** an independent test of the router.

**Symptom.** After `GET_LOCK` or `LOAD DATA LOCAL` in a transaction, a crash of the node closed the idle routed session. `RELEASE_LOCK`, `KILL`, `SET GLOBAL` and `SETVAL` do the same.

**Cause.** Such a statement discards the transaction's record, and a session without one is not exported.

**Fixed** for [`GET_LOCK`](routed-named-lock-holder-is-closed.md). The others cannot be replayed in that way: the file is not recorded, and a replay after `RELEASE_LOCK` would run without its lock.

**Fix for the others**, and for long or `WITH CONSISTENT SNAPSHOT` transactions. The node exports the session as it would be with its transaction aborted, under a flag of its own. The router resumes it only once its stream is lost, so a blip causes no error.
The next statement gets 1213. Commits of such transactions now carry an outcome, and other lasting effects need a pin, as in any movable session. Nodes of release 0.2.0 can resume it; its routers ignore the flag.

**Test.** `SessionMoveFaultTest.sessionWhoseTransactionCannotBeReplayedOutlivesItsNode`, and the two tests after it.

**Cost.** Responses in such transactions carry the session's status. Speed was not measured.
