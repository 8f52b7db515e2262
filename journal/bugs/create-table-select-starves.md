# CREATE TABLE ... SELECT repeated its query without end

Found by an independent test of the [atomic statement](create-table-select-is-not-atomic.md); no release has it. While another session
repeatedly locked the parent or the replaced table, or created other children of that parent, a query of 2 s had not finished after 14 s, and
each repetition blocked all DDL. A child that was created meanwhile made a replacement fail with 1105.

## Cause

The insert certified the descriptors of the parents and of its own name, which those statements rewrite. A retry held the catalog's id sequence
only until its insert ended, so the waiting statement always committed first.

## Fix

The insert certifies neither. The publication compares the parents' definitions with those that the insert used. A retry after any other
conflict locks the id sequence until it commits, so other DDL waits for that one repetition.

## Later fixes

An independent test of this fix found more bugs on a real cluster.

- The retry kept the id sequence while it waited for a table lock on its source, so all DDL waited for the unlock. It now ends its transaction
  before it waits, and locks the sequence again afterwards.
- The wait ignored `lock_wait_timeout`, also in release 0.2.0, because each restart of the insert had a new `ExecutionContext` and so a new
  stopwatch. The restarts now share one.
- A lock on the replaced table, or the global read lock, at the moment of publication made the statement start over without the id sequence.
  With a lock that was held for 1 s of every 1.2 s, a query of 2 s had not finished after 14 s. That repetition now locks the sequence too,
  and the statement took 4.8 s. The cost: DDL and new table locks wait for the repetition.

## The last repetition

In the last case the query still ran twice. Waiting at the publication would hold row locks that the lock's holder may need. So the lock waits instead, as in MySQL:
the statement takes the `TableLockTurn` of its table, and a shared turn of all tables, for which `FLUSH TABLES WITH READ LOCK` now queues. Neither blocks a writer or other DDL.

## Tests

`ConcurrentCreationTest` and `TableCreationLockTest`. The retry was measured only on a real cluster: with `FOR SHARE` on a source that was locked every 0.2 s, the query ran twice.
