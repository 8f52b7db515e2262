# One table for a transaction's state

## Problem

A transaction kept its reads in a list, its writes in a hash map with a history, its lock claims in five more lists, and its open cursors
in another. A written row was hashed up to four times, and the commit hashed every read again to find those that a write covers. An `UPDATE` of a
row that the transaction had locked `FOR UPDATE` searched the lock table and the window again. In a profile of the on-sale, `replication` had a
quarter of the event loops' Java samples, and about 20 KB of their allocation per transaction with its 6.7 reads.

## Design

- **One entry for each key or range**, which is also the node of the hash table. It has the head of its accesses, its latest write, its locked
  row, and the request that locked it. An operation looks its key up once.
- **An access is recorded once.** A repeated one adds nothing, so the commit needs no set of reads.
- **A promised lock is claimed once.** The entries of one request share an object, and the grant marks that. An implicit lock is still claimed
  by each statement, because another node may have locked the row meanwhile, and a wait is better than a failed commit.
- **The writeset is encoded from the table**, with its tag, into one array. A routed commit used to copy its payload to insert the tag.
- **A single query has no table**, also if it scans. It waits on the barrier future that its event loop shares, and takes its snapshot on first use.

One behavior changed. A large write locks the plain reads that it adds, and so no longer those that an earlier statement had already made.
Such a read was exposed since that statement anyway, and the second replay locks everything.

## Options that were not built

These are arguments, not measurements.

| Option | Assessment |
|---|---|
| One sequence for accesses and writes | A savepoint discards writes and keeps accesses, and a restart discards accesses, so each needs its own position. Rolled-back writes would stay as marked records, and a loop of savepoints on one key would be quadratic. |
| Hash chains of operations, without entries | Undo is trivial, but a key that is written 100,000 times lengthens every lookup in its bucket. |
| Reusing the table between a session's transactions | Its arrays and the claim lists are about 1 KB of the 9.5. With 10,000 sessions a reused array is cold, and an aborted statement that still runs on a worker could write into the next transaction. Only the claim lists are reused, between statements. |

## Measurements

Both compare the table's commit with its parent, on 12 cores of a machine whose other 20 were overloaded.

`TransactionBenchmark` makes the on-sale's calls for 1,000 sessions on one thread, with the launcher's JVM options. Its figures include the lock manager, an
in-memory store and the benchmark's own keys. Runs alternated, and the table's third one was cut off by a time limit.

| Per transaction | Bytes before | After | CPU before, µs | After |
|---|--:|--:|--:|--:|
| Four statements and a commit | 14,200 | 9,500 | 43.7 / 45.3 / 36.5 | 32.7 / 33.2 |
| Query by key | 1,137 | 961 | 1.5 / 2.1 / 1.1 | 1.2 / 1.5 |
| Query of a range | 2,473 | 1,393 | 2.9 / 4.0 / 2.2 | 1.6 / 2.0 |

A first pair on overloaded cores showed no difference in CPU time for the write: 30 to 34 µs against 28 to 33.

The on-sale ran on three nodes of different builds at once, with 32 connections each. Figures are of the event loops, per write transaction with its reads.

| Nodes; a semicolon separates the two runs | Allocated, KB | User time, µs | Kernel time, µs |
|---|--:|--:|--:|
| Before | 72.6, 72.2; 73.1 | 653, 586; 503 | 364, 334; 309 |
| After | 64.2; 64.4, 64.4 | 527; 502, 471 | 321; 321, 310 |

The 8 KB are a clear gain. The CPU time is within the noise: in the first run the node with the table also had cheaper group and apply threads, which the change does not touch.
The benchmark above predicts about 15 µs.

## What remains

On five machines at 30,000 transactions/s, with later changes of the window and the lock table, `transaction`, `commit` and `snapshot` have 10% of the
event loops' Java samples, and `lock` 5%. No method exceeds 1%, and the largest are first touches of a transaction's objects after a round trip to its client.
