# Queued updates and the choice of an index lock free rows

Both bugs were found by an independent test, and both are open. No fix was tried. The causes are as read in the code.

## `queued_updates_fill_lock_table`

40 buyers run `UPDATE seat SET state = 1 WHERE event_id = ? AND state = 0 ORDER BY price LIMIT 1`, each in a
transaction. With 4,000 seats, `SKIP LOCKED` finds no seat of an unrelated event. With 2,000 seats, a tenth to a half of
the updates get 1213. MySQL 8.4 shows neither, and release 0.4.0 has the bug too.

A write that reads over 1,000 rows locks its plain reads (`StatementLocks.locksPlainReads`). Those locks are required
(`LockPlanner.planLocks`), and queued requests count towards the table's 100,000 locks. `LockCapacity.fitRequest` then
turns later requests into locks on whole indexes, all of whose rows `SKIP LOCKED` skips. The lock cycles behind 1213
were not traced, and have no test.

Test: `LockKnownIssuesTest.skipLockedFindsASeatBesideTheQueuedUpdatesOfAnotherEvent`.

## `index_choice_locks_unrelated_rows`

With 20 seats an event, but not with 100 or 1,000, a locking read of a few seats locks all seats of their event.
MySQL 8.4 and release 0.4.0 leave them free.

Since c5404bfe, a scan locks the rows that it rejects (`IndexScan.locksRejectedRows`), so the locks depend on the
chosen index. For a very cheap plan the planner relies on estimates. It takes the index of `event_id`, where MySQL takes
the narrow range of another index, or the primary key for `ORDER BY id LIMIT 1`.

Test: `LockKnownIssuesTest.lockingReadOfAFewSeatsLeavesTheOthersFree`.
