# The certification window and long transactions

## Problem

An 8 s blip at 30,000 transactions/s passes 240,000 writesets, about 2 million keys. A transaction that waits it out, or
is simply long, must not fail without a real conflict. A node must also run in 1 GB, and certify in 11 µs.

## How far back to remember

Only the last option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| A window long enough for a blip | About 300 MB of heap, and a longer transaction still fails. |
| Validate every open transaction before each purge | Says nothing about keys that the transaction reads later from its old snapshot, and needs a lock between the validator and the session. |
| A version in every stored value | 8 bytes on every index entry, a copy on every read, and no column information. |
| A small window, and beyond it a comparison of the old snapshot with the latest | Constant memory and unlimited age. Only old transactions pay: two reads per key. |

Three things that the comparison needed:

- A `FOR UPDATE` without a write leaves no difference between snapshots, so "lock the event, count, insert" would oversell
  at REPEATABLE READ. `LockHistory` stores such locks. `ConflictMatrixTest` runs 36 pairs of operations through the
  certifier, the origin's window search and the comparison, and requires the same outcome from all three.
- A comparison that takes longer than the window lasts would never catch up. It searches the window every 64 keys.
- With one horizon, a writeset that takes a second to send is always TOO_OLD at peak load. The horizon is therefore kept per
  keyspace. A very large write to a busy table can still be overtaken, and fails after 512 MiB of rejected broadcasts.
  The first bound was 16 attempts, which a small transaction on a slowly recovering node could also have reached.

## How to index it

`ApplyBenchmark`: 8 puts, one locked range and 3 catalog reads per writeset, 300 in flight. The machine had 32 cores and a
load average of 20 to 40, and the runs were not alternated three times, so only large differences count.

| Design | Decode and certify | Catch-up, writesets/s |
|---|---|---|
| Skip lists per segment and keyspace (`bf679e8`) | 10.1 µs | 44,800 and 47,900 |
| Hash chains by key and by range prefix (`1aa1a75`) | 5.9 µs | 68,000 |
| The same, certifying one batch while RocksDB writes the previous (`76eaf99`) | 4.4 µs | 116,000 |
| The same with `glibc.malloc.hugetlb=1`, at a higher load average | 5.0 µs | 80,800 |

Wrong guess: skip lists would cost 3 µs. In the on-sale most transactions lock a range, so each written key also needs
an interval search, and `findNear` alone was the largest entry of the profile. Huge pages changed neither gets (10.3
against 9.9 µs) nor 20-row scans (61 against 59 µs). The overlap of the two stages was removed again when the store got its
own write buffer.

## How to persist it

RocksDB never flushes by itself. The applier starts each flush between two batches and writes the window, about 7 MB, and
the log position with it. The alternative, a record per batch with automatic flushes, can capture half of a batch that
several threads write. Replaying blind writes over that is harmless, but replaying a guarded delta is not. The cost is a
pause of the apply thread: the slowest batch of a paced run took 9 to 36 ms, against a median of about 1 ms.
