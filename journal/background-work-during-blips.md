# Background work during blips

## Problem

On five 8-core machines at 18,000 transactions a second, the outage of a two-node zone for 8 s had a blip p99 of 1.7 to 3.1 s. Three nodes then serve everything, near their capacity,
and each still spent up to a core on compaction and the drain. Neither has to happen in those seconds.

The question for separate machines was how much capacity the two take from a saturated node. One machine cannot give five nodes and their clients 8 cores each.

## What each costs

Five servers and seven client machines in a closed loop through routers, with 13,300 connections. The variant changed on all nodes every 3 s, 20 times each. Cores are those of one node.

| Variant | Transactions/s | Against the first, within a round | Compaction | Drain |
|---|--:|--:|--:|--:|
| Unchanged | 28,900 | | 0.57 | 0.34 |
| Compaction held to 1 MB/s | 30,900 | +6.8 ± 1.7% | 0.06 | 0.37 |
| That, and the drain paused | 32,600 | +12.2 ± 1.5% | 0.07 | 0.10 |

The paused drains caught up in the other slices, which overstates the last row by about a point. Threads that ended made the first row's compaction too low; most slices had 0.7 to 0.8.

## When to defer

| Option | Assessment |
|---|---|
| Whenever the node is short of CPU, while the debt is small | Not built. A steady high load would use up the debt, and leave none for the blip. The signal is poor too: the median machine had 1.9 idle cores at 58% of its capacity and 1.5 at saturation. |
| `SCHED_IDLE` for the background threads | Not built. A starved thread can hold RocksDB's mutex or a handle of the file system's journal, and the drain's would delay safepoints. Leaving that policy also needs a resource limit that containers lack. |
| While a member is unreachable, or has not applied what was committed 250 to 500 ms ago | Chosen. Each member counts for 15 s, so one that is down or always slow hides no later blip. |

A member that lags itself, or is in a minority, defers nothing. Its catch-up writes more than a buffer at full speed, and needs the drain.

## How far

**Compaction** gets 1 MB/s through RocksDB's rate limiter, where it waits without a lock. A blip adds one or two files to level 0, and the usual budget, which is twice the need, repays them. It goes on above a backlog of 30 files,
ten below the slowdown of writes, and while a memtable is flushed, which shares the limiter.

**The drain** was first dismissed: a buffer fills in about as long as a blip lasts, so delaying a drain within that time only moves it within the blip. The gain comes from the third buffer. A drain waits until the next flush,
and then gets 0.48 of a core while its successor waits. The writer's backpressure starts only if it has not ended when the active buffer is half full. A debt is otherwise repaid with 0.4 of a core.

- The update of the range cache is never deferred. It holds the cache's maintenance lock, and no page is admitted or evicted meanwhile.
- A drain that follows an unpaced one is not deferred, or a bulk load beside a lagging member would lose time at each flush.
- Nothing is deferred with less headroom than the reserve for compaction.

## Result

The same machines and load. The deferral was forced for 9 s of every 21, without the check of the headroom, since those disks are small. Means of the 11 cycles after compaction had begun:

| | Transactions/s | Drain, cores | A batch's wait for the write buffer, ms |
|---|--:|--:|--:|
| Deferred | 34,800 | 0.17 | 1.6 |
| The next 6 s | 31,300 | 0.36 | 2.3 |
| The 5 s after those | 31,400 | 0.32 | 2.1 |

**A node has 11% more capacity during a blip**, and the repayment costs none that could be measured. Single cycles gained 2 to 21%. At this rate a buffer fills in about 7 s, so part of each deferral had an overdue drain. Every answer was checked.

**The blip p99 did not show the gain.** Eighteen outages of a zone at 18,000/s alternated with and without the deferral of compaction; the drain's did not exist yet. Twelve left three nodes:

| Cores withheld from each remaining node | Without, ms | With, ms |
|---|---|---|
| 0.4 to 0.6 | 228, 289 | 293, 360 |
| 0.8 to 1.3 | 594, 1,278, 1,442, 2,179 | 328, 483, 1,942 |
| 1.8 | | 2,605, 3,621 |

The hosts decide it. A quorum of three out of three includes the slowest machine, so barrier rounds took 8 to 29 ms, against 6 to 8 with four nodes.

## Costs

A load of 0.6 GB beside a paused member, with three nodes on four cores of a busy machine, took 27.8 and 33.9 s before and 30.9 and 29.2 s after. Apply never stopped for more than 0.6 s in either.

- An explicit flush, as for a backup or a full copy, that comes while a drain is overdue makes the applier wait for that drain, up to about 2 s. Before, that took two explicit flushes in a row.
- Reads search a third buffer for longer, and a crash during a blip replays up to one buffer more than is usual. The bounds on both are unchanged.

## The apply thread

It was profiled for a regression after the changes to the lock table: single nodes of 5dee1c59 and 27454346 at the same time, at 1,700 to 2,100 transactions a second. They took 45.7, 41.9 and 50.7 µs against 44.9, 43.4 and 50.5, so there is none.
A quarter of that is parking, at this low rate. The lock table is a fifth, and no Java method exceeds 3%. At 29,000/s on the separate machines the thread took 16 µs a transaction. Nothing was changed.
