# Increments deadlock if their counter stops being hot while they wait

**Found by** an independent test of the core.

**Symptom.** A transaction locks a hot counter with `FOR UPDATE` and writes another row. Eight transactions of one guarded decrement wait for it, and its node pauses for 4 s.
After its commit, seven of the eight get 1213. Without the pause all succeed.

**Cause.** The waiters are granted `INCREMENT` locks together, and execute again because of the holder's commit. After 3 s without a use, `ContentionTracker.isHotCounter` is false,
so each now requests an exclusive lock while it keeps the first.

**Fix.** A counter stays hot for a transaction that holds its increment lock.

**Test.** `ContentionKnownIssuesTest.incrementsOfOneRowDoNotDeadlockAfterALongWait` failed before.

**Cost.** None is known.
