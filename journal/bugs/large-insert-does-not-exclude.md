# A large insert does not exclude (narrowed)

`large_insert_does_not_exclude`, **found by** the fix of [later writes](later-writes-do-not-exclude.md), which left it open.

**Symptom.** Two transactions on different nodes both inserted one key among more than 1,000. One got 1213 later.

**Cause.** Such a statement sent no lock request.

**Fix.** From cluster version 4 it locks the inserts that fit in one request, unique keys first: 10,000 or 4 MiB. The table omits them if they would fill over half of it,
so that simultaneous imports do not come to lock whole indexes.

**Second fix.** Further requests lock the other unique keys, until the table is half full.

**Third fix.** From cluster version 6, 100 or more consecutive keys of a statement take one range lock (`InsertedRanges`). No other key can lie in it, so it blocks nothing unrelated, and an import of consecutive ids is locked
whatever its size. Such locks may fill three quarters of the table, or else the index entries of the same import would displace them. A rollback to a savepoint releases a range only as a whole.
A statement that had waited for a key beyond its first 10,000 did not validate it, and got 1213 at its commit instead of 1062. It now validates all its inserts.

**Remains.** Scattered keys, such as UUIDs, and updates and deletions, beyond half of the table. A set of n arbitrary keys needs memory in proportion to n, so no table of bounded size can be exact:
it either misses a key, or locks a free one, and [such ranges deadlock unrelated imports](batched-inserts-lock-whole-table.md). Two designs avoid the bound, and neither was attempted:

- Locks in the store. Each lock request and each certification would then need a read of it on the apply thread.
- A range that only tells others to ask the holder's node. Unrelated writes in that range would wait out that node's blips.

**Test.** `UncommittedInsertTest.largeInsertExcludesOnAnotherNode` and `insertLocksTheKeysBeyondItsFirstRequest`. `ImportLockTest`. `LockKnownIssuesTest` shows the rest.

**Cost.** A round through the log for each 10,000 keys, which every node holds until the transaction ends. One statement can now half fill the table,
as an import in several statements could. A statement with 100 or more writes in a transaction sorts its new keys. Speed was not measured.

**Class.** An error, since certification fails one of the two transactions and no committed answer is wrong.
