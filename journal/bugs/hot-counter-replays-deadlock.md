# Replayed increments of a hot counter deadlocked

**Found by** an independent test of the core.

**Symptom.** Beside locking reads of a hot counter, 4 of 6,851 transactions of one guarded decrement got 1213 for a lock cycle, with stock remaining.

**Cause.** A second replay first locks what the transaction used: an increment lock for its delta, and then a shared lock for the read that found the row. Two replays were granted the first together.

**Fix.** It omits the plain reads of a row that has a delta. The increment lock excludes that row's other writers.

**Test.** `HotCounterTest.salesThatAreReplayedTwiceDoNotDeadlock` failed before.

**Cost.** None is known.
