# A blip failed a transaction that tested a named lock before it took it

**Found by** an independent test of [the fix that lets such a transaction move](routed-named-lock-holder-is-closed.md). No release had the bug.

**Symptom.** After `BEGIN; SELECT IS_FREE_LOCK('job'); SELECT GET_LOCK('job', 0); INSERT ...` through a router, a pause of 0.8 s gave 1213, although there was no other client.

**Cause.** The next node takes the session's locks over before the replay. The replayed `IS_FREE_LOCK` or `IS_USED_LOCK` saw a lock that the session had acquired only later.

**Fix.** From cluster version 4 the owner is a recorded input. A replay uses it only if the session itself now holds the lock. A [later fix](many-lock-tests-pin-transaction.md) records fewer owners.

**Rejected.** Repeating every recorded owner. A replay could then apply a write that `IS_FREE_LOCK` guards on top of the changes of a later holder.

**Elsewhere.** No other function reads the owner, except `RELEASE_LOCK`, which ends the record.

**Test.** `SessionMoveFaultTest.replayIgnoresALockThatTheSessionTookLater` and `replayDiffersIfAnotherSessionHasTakenTheLock`.

**Cost.** One input in the record for each call inside a transaction; not measured.
