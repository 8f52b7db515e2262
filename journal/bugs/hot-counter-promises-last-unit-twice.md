# A hot counter promised its last unit twice

**Found by** the fix of [later increments](later-increment-does-not-exclude.md), which left it open.

**Symptom.** Two open transactions were both told that their guarded decrement had matched, with one unit left. One got 1213 later. On MySQL 8.4 the second waits, and matches no row.

**Cause.** An uncommitted delta was invisible to other transactions.

**Fix.** From cluster version 4, a delta in a transaction publishes its increments as a lock that conflicts with no other delta. If the earlier ones could falsify its guard on the latest row,
it waits for them, oldest first. An autocommit delta does the same while its node sees a reservation, and a reservation makes the counter hot on every node.

**Rejected.** The row lock near the guard: any number of sales can be open, so it would serialize the whole stock of a small event. An explicit increment lock on the row:
sales that go on to read their counter would deadlock on its upgrade.

**Remains.** Row locks ignore reservations. Two cases have none: a delta that is 100,000 repetitions from its guard, and an autocommit delta that is in flight when the first reservation is made.

**Test.** `HotCounterTest`, whose expected failure shows the first remainder. One test each of `ConcurrentWriteTest` and `RolledBackDeltaTest` sold the last unit twice
in order to falsify a guard. They now do that with a delta that does not wait, and keep their assertions.

**Cost.** A round through the log for each such delta, and work in proportion to the counter's open sales. The last buyers wait for a holder in a blip. Speed was not measured.

**Closed** in 0.4.0. Every delta in a transaction holds an explicit increment lock and a reservation, and certification rejects a delta that has missed one. See [the design](../counter-reservations.md).
