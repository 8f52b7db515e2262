# An attempt on a named lock can close its moving holder

**Found by** an independent test of the router's fixes.

**Symptom.** A routed session holds a named lock, and one client on each node polls it with `GET_LOCK(name, 0)`. Two of six pauses of 0.6 s of the holder's node closed the holder's connection,
with "The session has lost one of its named locks" in the log, although no other session had got the lock. With release 0.2.0 four did, and with pollers of `IS_FREE_LOCK` none.

**Cause.** `NamedLockService.tryAcquireLocks` claims the name on its node for the duration of every attempt, also one that will fail. A takeover on that node meanwhile gets no claim,
and `SessionLocks.takeOverLocks` reports the lock as lost without reading its row.

**Fix.** `NamedLockService.tryTakeOverLocks` repeats the attempt every millisecond while the rows still name its connection.

**Test.** `NamedLockTakeoverTest.takeoverSucceedsDuringAFailingAttemptOfAnotherSession`. Six of six pauses on real processes now kept the connection and its lock.

**Cost.** A failed takeover reads its rows once more. The takeover has no priority, so attempts that leave no gap would delay it until the rows expire.
