# The waits of a barrier and a commit under load

## Problem

Through routers, five 8-core machines saturated with 2 to 2.7 cores idle and no thread above 55% of a core. A read barrier took 4 to 10
round trips. With [locks in the log](locks-in-the-log.md), saturation fell to 15,500 transactions/s.

## Method

Five 8-core VMs with a round trip of about 3 ms, and five more with a router and `blipdb bench` each. Their speed and steal time vary, so
**figures from different runs are not comparable to better than about 15%**. Each row is one run. Temporary timers measured each stage, and
`/proc/PID/task/*/schedstat` each thread's wait for a core. Variants within one table changed every 4 s during one run, three or four times each. The p99 of a stage is the mean of the p99 of those intervals.
The load exceeded the capacity, with 10,000 connections unless noted. Rates count committed writesets, about 10% fewer than transactions.

## Roofline

A barrier needs one round trip, 3 ms. A commit needs three one-way trips and an fsync, 5 ms. Both then need the batch that holds their seqno
applied, about 1 ms for 30 writesets. One thread that takes 19 µs to certify a writeset and apply its lock limits the cluster to 52,000/s, if it never waits.

| Mean in ms, at `75bafbc7` | Range over the five nodes |
|---|--:|
| Barrier: to the group thread | 0.5 to 0.6 |
| Replies of a quorum | 4.3 to 6.0 |
| Local commit position reaches the target | 0.2 to 0.5 |
| **Until that seqno is published** | **25 to 85** |
| Until the event loop continues | 1.0 to 4.2 |
| Commit: until delivery, with an fsync of 0.6 to 1.3 | 8 to 12 |
| **Until the verdict** | **41 to 95** |

The group protocol was within a factor of two of its roofline. The apply thread used half of a core, but **was inside a batch for 90 to 98% of the
time**. A thread's CPU time says nothing about its saturation.

| The apply thread's time, after the lock table's B-tree | On a core | Waiting for a core | Waiting for the lock manager's monitor, which includes some of the former |
|---|--:|--:|--:|
| | 50% | 27% | 26% |

## Changes

The lock table's search, its scan for a moved transaction's locks (70% of the thread once sessions had moved) and the monitor are in
[the entry on locks](locks-in-the-log.md). The rest, on top of those:

| Within one run | Writesets/s | Commit, mean and p99 in ms | Barrier's wait for apply | Apply thread waits for a core |
|---|--:|--:|--:|--:|
| One thread, batches of up to 1 MiB | 24,700 | 31, 70 | 17 | 35% |
| Two stages, batches of about 50 writesets | 24,200 | 31, 69 | 21 | 39% |
| One thread; all but the serial threads at nice 10 | 25,500 | 24, 55 | 11 | 24% |
| Two stages; the same priorities | 26,500 | 21, 46 | 8 | 25% |

| Within one run: closed loop, 15,000 connections | Writesets/s | Commit, mean and p99 in ms | Barrier's wait for apply | Apply thread waits for a core |
|---|--:|--:|--:|--:|
| Two stages | 20,000 | 60, 130 | 46 | 42% |
| One thread; it and the write thread at nice -10 | 22,600 | 42, 94 | 22 | 23% |
| **Two stages, both at nice -10 (chosen)** | 23,700 | 36, 78 | 17 | 23% |
| The group thread and the log writer at nice -10 too | 23,400 | 28, 64 | 15 | 25% |

Two stages gain nothing by themselves, and 4 to 5% once the threads get their cores. The last variant was not tried with the fault tests, and was left out: a member
judges whether it is starved of CPU by its group thread.

**Priority.** A thread that needs half of a core and shares it with an event loop gets no more than that half, and the kernel moved neither to an
idle core. Nice -10 for the serial threads and nice 10 for all others gave the same (21,900 and 21,700 against 20,600, before the monitor was split), and
`SCHED_BATCH` for the others nothing. The node raises its two apply threads, which needs a permission. Lowering the others needs none, but would let any
neighbouring process starve the event loops. [An earlier attempt](tail-latency.md) found no gain, at a load where apply did not bind.

**Two stages.** The store's write and the wake-ups of six event loops cost the apply thread 1.2 to 1.9 ms a batch. With a backlog they now run on the write thread, which
publishes only the last of the batches that it finds. Without a backlog nothing changes threads.

**The flush** stopped the apply thread for 16 to 21 ms, every 4 to 5 s. Encoding the window on the drain thread left 13 to 16, and deferring the routers' outcomes
too left 7 to 11, plus 3 for the lock table; with 15,000 connections it is 14 to 16, plus 4. Most of the rest is probably the walk over 10,000 hash map nodes.

## What failed

| Attempt, within one run | Before | After |
|---|--:|--:|
| Batches of at most 2 ms on one thread: writesets/s; commit in ms | 21,200; 31 | 18,600; 45 |
| A third of the group loop's pacing: the same | 21,200; 31 | 20,600; 31 |
| Half of the pacing, with two stages: the same | 24,100; 22 | 23,100; 24 |
| Two stages with batches four times as large: the same | 24,100; 22 | 24,300; 22 |

The guess was that large batches make waiters move in waves. They were the consequence of a saturated thread, and smaller ones only multiplied its fixed costs.
Less pacing shortens a barrier round by 0.4 to 1 ms, and the additional wake-ups take that back from the apply thread and the event loops.

A barrier that waits only for what some member has already applied was not built. It needs the replies of all members, not of a quorum, and saves nothing
while the local apply thread is the one that is behind.

## What binds now

Every node pays about 19 µs a writeset for certification and locks, 8 for the write buffer, 10 for the drain, 10 for compaction, 10 for the group and 7 for its log.
**That cost did not fall**; the locks added to it. In the apply thread, 36% is the lock table, 31% searches of the window and their prefetch, and 10% additions to it. Nearly all of it is
CPU cache misses, at 300 to 500 ns each on these VMs. The event loops wait for a core for as long as they run, with 1.6 to 1.9 cores idle.
**Saturation was 22,300 to 27,900 transactions/s in the last two runs, against a target of 45,000.**

## After the lock table, the window and the write buffer were rebuilt

At `288747e9` the apply thread took 0.37 to 0.44 cores at 30,000 transactions/s, and no longer bound. Temporary timers on five machines, with 15,000 connections:

| Mean in ms | Range over the nodes | Roofline |
|---|--:|--:|
| Lock entry, until its delivery | 12 to 20 | 7 |
| Barrier round | 8 to 11 | 4.3 |
| Queue of the apply thread | 1.3 to 4.4 | 0 |
| Certification of a batch | 3.5 to 5.2 | 1 |
| Write and publication | 1.2 to 1.8 | 0.5 |
| Until the event loop continues | 3.6 to 5.8 | 0 |

No stage stands out. The machines were 84% busy, and the event loops waited for a core for 2.0 to 2.9 cores' worth of time. So scheduling was tried again, switching every 4 s within one run.

| Variant | At 16,000/s: write p50 and p99 of the median second, ms | At 30,000/s, or saturated |
|---|---|---|
| Unchanged | 58 to 89; 102 to 138 | 113 to 152; 209 to 294 |
| Compaction, drain, collector and compiler at `SCHED_IDLE` | 62 to 91; 102 to 138 | |
| Group thread and log writer at nice -10, and slices of 0.1 ms for the serial threads | 66 to 95; 133 to 162 | 120 to 167; 249 to 314 |
| The same, with the background threads at nice 10 | | 121 to 157; 246 to 303 |
| Event loops on three or four cores of their own, one core each, or at `SCHED_BATCH` | | Within 2% of the rate |

None gained, and precedence for the group thread made the p99 worse. What is left is less CPU time in every thread.
