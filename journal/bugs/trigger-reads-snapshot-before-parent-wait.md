# A trigger reads the rows from before its insert's wait for the parent

**Found by** an independent test (`trigger_reads_snapshot_before_parent_wait`), also in 0.4.0. At `READ COMMITTED`, a trigger admitted a ticket for an event that the holder of its row had closed during the wait.

**Cause.** A reference is validated only against the parent's deletion, so the statement kept its snapshot. Nothing validates plain reads at that level. Restarting after the wait alone would leave two gaps:
a holder that commits just after the snapshot, and one that overtakes a weak reference lock.

**Fix.** In a transaction, a write with references whose trigger or function reads a table awaits its reference locks, and validates those reads after the grant. A first version validated the parents instead, which missed [the opposite wait](function-misses-child-after-parent-lock.md).
With only that, 3 of 150 closings beside five buyers on real processes still missed an autocommitted ticket, which takes no reference lock. The reads of such a statement's programs are now certified, as at the other levels.
That first applied to every autocommit write, and an independent test found that it gave `LOAD DATA LOCAL` 1213 (`load_with_trigger_fails_at_read_committed`). It now needs a reference, and a statement that can be repeated. One that cannot keeps this race, as in 0.4.0.
The source of an `INSERT ... SELECT` is not affected, since InnoDB reads it before the parent too.

**Cost.** Such a statement takes one round, where a weak lock took none, and is executed again at most twice if those reads change meanwhile. An autocommit write with references is retried if what its programs have read changes.

**Test.** The waits of `TriggerParentReadTest` at `READ COMMITTED`, and its race with autocommit, failed before.
