# Locks on single keys in a hash table

[The lock table](lock-table.md) has replaced this structure.

## Problem

With [locks in the log](locks-in-the-log.md), the lock table was 36% of the serial apply stage on every node. By count, a sale took about 45 cache misses in it: boxed and
linked maps of holders, the B-tree's search and shifts, and the chain from a holder to its key.

## Options

| Option | Assessment |
|---|---|
| Hash only keyspaces without range locks | Half of the on-sale's transactions lock `seat_number BETWEEN`, so its seats would have stayed in the tree. |
| Hash short ranges by their common prefix | Numbers have a variable length in keys, so the table cannot tell which longer keys a range contains, and a range across a multiple of 256 is not short. Not built. |
| **The scan reads up to 8 integers of a unique key as single keys** | Chosen. The table needs no knowledge of the encoding, and certification gets keys instead of a range. |
| Arrays of primitives instead of objects | A holder and its locks are allocated together, so they share a page. Not built. |
| A grant before the fsync | A handover could then lose a lock on which a client has acted. Certification protects only the data. Not built. |

A keyspace is either hashed or in the tree. It moves to the tree when a range is locked or searched, and back after 10,000 locks without one. Results do not depend on
that, so nodes need not agree. One bit for each of 131,072 buckets, 16 KiB, answers for nearly all unlocked keys, and event loops read it without touching the table's guard.

## Measurements

Five 8-core VMs through routers, one flight recording of one node each. The builds also differ in the rest of the apply stage, which became cheaper at the same time.

| Build | Transactions/s | Apply thread, cores | Its samples in the lock table |
|---|--:|--:|--:|
| Tree | 22,500 | 0.41 to 0.55 | 35% of 332 |
| Hash table | 27,200 | 0.32 to 0.39 | 41% of 202 |

That is about 7.5 and 5.3 µs a transaction. The guess had been a fifth of the misses. What remained was the commit's walk to its own locks, and the holder maps. They are now
prefetched for 16 writesets, or all commands of an entry, at a time. In a temporary benchmark of the table alone, with 3,000 holders of two keys and the CPU cache flushed before each 30 transactions,
that took a transaction from 3.28, 3.46 and 3.25 µs to 2.79, 3.09 and 2.85. On three local nodes the table's share, 35% and then 33% of about 210 samples, was too noisy to show it.
**A lock by key still costs every node several microseconds that a barrier does not.**

Against c513ed0, per second, on three nodes that share 12 cores with the clients. Three alternating pairs of runs of 2 to 4 s, soon after a start, with a load average of 55 to 100
on the other cores. The builds differ in much more than locks. An autocommit loser no longer needs a barrier after its wait, which helps the chosen seat.

| Workload | c513ed0 | With locks in the log |
|---|--:|--:|
| sysbench `oltp_read_write`, 96 threads; a fifth of the attempts get 1213 in both | 1,051 / 2,058 / 1,826 | 781 / 1,689 / 828 |
| `oltp_write_only` | 4,798 / 8,455 / 7,320 | 2,914 / 8,619 / 3,703 |
| `oltp_update_non_index` | 18,501 / 21,760 / 22,640 | 15,672 / 26,787 / 20,754 |
| General admission | 5,786 / 11,582 / 8,382 | 4,131 / 11,303 / 11,008 |
| Best available | 4,026 / 8,051 / 6,211 | 3,425 / 7,870 / 7,669 |
| Lock and count | 315 / 673 / 317 | 192 / 577 / 347 |
| Chosen seat | 22,520 / 32,400 / 24,652 | 19,977 / 39,557 / 29,231 |
| Foreign key | 12,519 / 13,868 / 13,646 | 10,383 / 15,595 / 12,907 |

The hot-event patterns are within the noise. **`oltp_read_write` loses in all pairs, and `oltp_write_only` in two.** They ran first, while the JIT compiler was busy, and their first
`UPDATE` waits for an fsync on a shared disk. Neither cause was isolated.

## What failed

A new mix of random commands, with fewer ranges, left a cycle in 14 of 100,000 rounds. The cause was older than the hash table: a waiter without locks skips the search for a
deadlock, but could take its node's turn ahead of a waiter that held some, and so close a cycle. It no longer passes such a waiter, and no round is stuck.
