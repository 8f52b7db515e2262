# A request at the head of a queue leaves a cycle

**Found by** `LockModelTest` with ten times its rounds, in round 2,393. No client has seen it.

**Symptom.** Three requests wait for each other until one gets 1205.

**Cause.** The write that replaces an update lock queues at the head, and gives that lock up when it waits. A request without locks was not searched for a cycle, since those behind it wait for the same holders.
That is false for one that has passed a waiting table lock.

**Fix.** A request at the head is always searched. 40,000 rounds then pass, also with yielding statements.

**Tests.** `requestAtTheHeadOfAQueueLeavesNoCycleAfterItsLastLockEnds` in `LockModelTest`.

The later rank for upgrades with further rows was left out of that rule. 400,000 random rounds found three such cycles, each behind an upgrade that releases all its locks, and none once it was included.
`upgradeThatReleasesAllItsLocksLeavesNoCycle` has one.
