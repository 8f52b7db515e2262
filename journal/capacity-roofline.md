# The roofline of an on-sale transaction

## Problem

Five 8-core machines saturated at 23,200 transactions a second with two cores of each idle and reads of 35 ms. The apply thread took 28 µs for each transaction, which bounds any hardware.
The suspects were the wait for apply, and that serial stage. Every earlier investigation had added timers and removed them, so [they are now permanent](../docs/replication.md#stage-timers).

## The waits at saturation

Five nodes, three routers and three clients on one 32-core AMD EPYC VM, over loopback, in a closed loop. The build had no barrier for privileges, and still had the earlier lock table.
Three variants took turns every 3 s, in three runs. The host's speed differed by half between runs. Waits are means in ms.

| | 2 cores a node, 4,500 connections | 4 cores, 7,500 connections |
|---|--:|--:|
| Barrier: queue; round; commit position; apply | 1.3; 3.0; 0.45; 0.9 | 0.9; 1.7; 0.4; 1.7 |
| Order of a lock request or a writeset | 8.4 | 6.0 |
| Apply: queue; certification; write | 0.7; 0.7; 0.2 | 1.1; 1.0; 0.4 |
| Until the event loop continues | 5.8 | 2.0 |
| Busy cores | 1.85 | 3.06 |
| Transactions/s | 8,843 / 10,136 / 14,271 | 12,802 / 15,969 / 17,716 |
| The same if queries do not wait for apply at all, which is unsafe | 9,311 / 9,800 / 14,922 | 12,550 / 16,529 / 18,037 |
| The same with a batch at most every 3 ms | 9,105 / 10,445 / 14,189 | 12,276 / 15,902 / 17,419 |

| One node's µs a transaction: on a core + waiting for one | Event loops | Group | Apply | Write | Log | Drain |
|---|--:|--:|--:|--:|--:|--:|
| 2 cores | 76 + 105 | 24 + 47 | 23 + 12 | 3 + 2 | 7.5 + 23 | 8 + 14 |
| 4 cores | 93 + 56 | 29 + 19 | 28 + 8 | 4.6 + 3 | 7.7 + 18 | 10 + 7 |

**Both guesses were wrong.** Apply is 8 to 25% of a read's wait, and its cost is per item: batches of 45 cost what batches of 30 do. Requests wait for threads that wait for a core. A round over loopback,
whose floor is 0.1 ms, takes 3 ms because it passes three group threads. Each hop adds such a wait, also while a core is idle. What counts is CPU time and the number of sequential hops.

## Roofline

A transaction has 13 statements, of which 6.7 are reads, a writeset of 1.1 KB with 11 accesses and 7.5 mutations, and 250 bytes of lock requests. Values are 72% of the writeset.
These floors are estimates. They take a miss as 150 ns, with ten overlapping where the code can batch, because the VMs have no performance counters.

| On every node | Cold cache lines | Floor, µs | Measured in `ApplyBenchmark` |
|---|--:|--:|--:|
| Decoding | 18 read, 30 allocated | 0.8 | 1.1 |
| Window | 15 heads, 10 written | 1.3 | 3.0 |
| Locks and the router's outcome | 25 | 1.2 | 3.7 |
| Write buffer | 50 | 1.5 | 3.5 to 4.2 |
| Drain: 6.5 keys at 0.5 µs in RocksDB's table builder, and one page of 2.3 KB | 25, and 72 sequential | 4.5 | 8 to 9 |
| Compaction: the same keys, two or three times at 0.8 µs | | 10 | 9 to 12 |
| A fifth of the store reads: 2.4 of 14 dependent misses each, and 0.1 in RocksDB at 50 µs | 34 | 10 | 15 |

| Other limits | Floor |
|---|---|
| Packets | 26 between clients and routers, which cannot share any. Between routers and nodes, and among nodes, a packet serves a whole batch. |
| Peer bandwidth | 1.35 KB to each of four peers: 160 MB/s in all at peak load |
| Disk | 1.35 KB of log, 0.6 KB of flush and 1 to 2 KB of compaction on each node: about 100 MB/s |
| Sequential rounds | 3.4. At 2 ms between zones that is 2 ms for a barrier, and 3 ms and an fsync for each of the others: about 10 ms. A read takes one, 2 ms. |

So apply and the store cost each node about 45 µs against a floor of 30, of which RocksDB is 18. That is 1.35 of a node's cores at peak load, and no change above RocksDB frees more than half a core.
The event loops and the group thread take 100 to 120 µs.

## What changed

| Change | Gain by itself |
|---|---|
| [A range cache that holds 500 events](range-cache.md) | Store reads from 25 to 16 µs a node, and the collector from 3.1 to 1.4 |
| The outcomes of a channel in one array, and a direct-mapped table of channels | They were 11% of the serial stage. It fell from 11.6 to 12.7 µs to 9.4 to 9.9, in a backlog; the machine was less loaded for the second figure. |
| One write of the `AUTO_INCREMENT` maximum for each batch, no second descent of the trie, and no store snapshot for a batch of only locks | Not timed. By the profile, under 1 µs together. |
| No cache-only seek where the last ones have failed | A scan of 10 cold rows takes the event loop 184 and 211 µs instead of 333 and 361, and its worker 392 and 444 instead of 333 and 349, on a machine that was busier in the second run. A cold point read still takes 86 to 113 and 107 to 122, against 45 for a cached one. |
| The binary log's row images are encoded by the threads that read previous values | They were a third of the capture thread's serial work, by its profile |

`ApplyBenchmark` used to lock ranges, which SQL does not for seats. Their tree made the serial stage 18 to 23 µs in it, so its figures in earlier entries overstate the locks.

## Catch-up

To be current 4 s after an 8 s gap at 30,000 transactions a second, a node must apply 90,000 a second, or 11 µs each. **That is not shown.** `ApplyBenchmark` applies a backlog at 68,000 to 83,000 a second
on four cores of an overloaded machine, with a serial stage of 9.4 to 9.9 µs.

One of three nodes on those four cores was paused for 182,000 real transactions, with a longer `eviction_timeout`, and resumed after the load had stopped. It was current after 3.3 s, about 0.5 s of them to reconnect,
and took no full copy (one run). For each transaction its apply thread took 13.1 µs, its group thread 6.4 and its write thread 4.3. So the apply thread binds, near 76,000 a second on that machine. A quiet machine, a
running load and the binary log were not measured.

## What was not built or kept

| Design | Why |
|---|---|
| Reads that wait only for writes of their keys | The unsafe bound above is 1 to 2%. An index of the pending writesets, and a second execution of the 6% of reads that would hit it, are estimated to cost 2%. A grant needs the serial stage anyway. |
| Decoding on the write thread: the commit "Decode the next batch on the write thread", which the next one removes | Five backlogs each, alternating: serial stage 9.4, 9.6, 9.7, 9.9, 9.5 µs against 9.3, 9.3, 9.5, 8.9, 9.0; write thread 4.2 against 5.5. The serial stage misses on the decoded objects instead. |
| Certification partitioned by key | The window is 3 µs. Each verdict depends on the locks, and each release on the verdict, so partitions would meet for every writeset, or keep a second, speculative window. Total CPU binds first on 8 cores. |
| Table files through RocksDB's C interface | JNI is a tenth of the drain. With the larger cache, the drain took 8.8 to 9.1 µs against 9.2 to 9.9 before, which is not worth a second binding. |
| Ingesting appended ranges into the last level | On paper. Only the ledger and one index are purely appended, 1.5 of 6.5 keys, and ids from five nodes overlap the previous flush, so each such file is rewritten once anyway. The base level would fill with small keys, which cost most. |
| Large values outside the sorted runs | [Blob files lost](store-compaction.md#compaction), since compaction's cost follows keys. |
| Writesets with prefix-compressed keys | It would save about 12% of their bytes, and every node would rebuild each key. |
