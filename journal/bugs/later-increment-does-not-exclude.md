# An increment after a locking statement did not exclude

**Found by** the fix of [later writes](later-writes-do-not-exclude.md), which left it open.

**Symptom.** Two transactions were both told that their decrement took the last unit. One got 1213 later.

**Cause.** After a locking read, every increment was a guarded delta.

**Fix.** At any position in a transaction, an increment locks its row unless the counter is hot. The statement kind `CONTENDED_WRITE` did that for some shapes, and is gone.

**Remains.** Increments of a hot counter still do not wait for each other, which is their purpose.

**Test.** `CrossNodeLockTest.laterIncrementExcludesOnAnotherNode` failed before. Three tests of `ConcurrentWriteTest` and those of `RolledBackDeltaTest` got their deltas from an earlier lock, and now make the counter hot.

**Cost.** A round through the log. A stalled holder delays the counter's other buyers, and counters that are updated in opposite orders can deadlock, as in MySQL.

Sales of the [last unit](hot-counter-promises-last-unit-twice.md) were fixed later.
