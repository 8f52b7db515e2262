# CREATE TABLE ... SELECT repeated its query without end

Found by an independent test of the [atomic statement](bug-create-table-select-is-not-atomic.md); no release has it. While another session
repeatedly locked the parent or the replaced table, or created other children of that parent, a query of 2 s had not finished after 14 s, and
each repetition blocked all DDL. A child that was created meanwhile made a replacement fail with 1105.

## Cause

The insert certified the descriptors of the parents and of its own name, which those statements rewrite. A retry held the catalog's id sequence
only until its insert ended, so the waiting statement always committed first.

## Fix

The insert certifies neither. The publication compares the parents' definitions with those that the insert used. A retry after any other
conflict locks the id sequence until it commits, so other DDL waits for that one repetition.

The statement still starts over if a lock on the replaced table, or the global read lock, is held at the moment of publication. With a lock
that was held for 1 s of every 1.2 s, it had not finished after 14 s. Waiting instead would hold row locks that the lock's holder may need.

## Still open

An independent test of this fix found two more bugs on a real cluster. `TableCreationKnownIssuesTest` shows them, and the repetition above.

- The fix causes `repeated_creation_blocks_ddl`: the retry keeps the id sequence while it waits for a table lock on its source. All DDL waits
  for the unlock, and the holder's own `ALTER TABLE` got 1205 after 50 s. The fix stays, because without it a query with `FOR SHARE` never
  finishes under repeated locks, and each repetition blocks all DDL too.
- `creation_ignores_lock_wait_timeout` is also in release 0.2.0. `NestedWrite` creates an `ExecutionContext`, and so a new stopwatch of
  `TableLockWait`, for each restart of the insert.

## Tests

`ConcurrentCreationTest`. The retry was measured only on a real cluster: with `FOR SHARE` on a source that was locked every 0.2 s, the query ran twice.
