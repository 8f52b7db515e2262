# Tail latency without a fault

## Problem

Capacity is defined at a p99 of 50 ms, and the on-sale had spikes of 100 to 250 ms at 65% of saturation. The aim was to hold 50 ms
up to 80%. **That is not reached on a 4-core node**: at about 75%, the p99 of a whole run is 47 to 270 ms, depending on the host's load.

## Method

One 8-core VM. The measured node has four cores, its two peers share two, and the client has two; it saturates at 5,200 to 6,500
write transactions a second. A sampler outside the repository read each thread's run time and run-queue wait every 100 ms, and each
bad second was read against that, the safepoint log and the deoptimization log. The VM's speed drifts by 30% within minutes, so
scheduler settings were switched every 4 s within one run, and JVM settings ran in pairs on the two halves of the VM.

## Causes that were removed

| Cause | Evidence | Change |
|---|---|---|
| Prefaulting the heap, in the node and in the client | A whole core for up to 0.6 s; the host needs 4 ms for each new MiB | `HeapPrefaulter` takes a tenth of a core, and stays up to 1 GiB ahead |
| Filling a spare log segment | 0.6 cores for 0.5 s, on all members at once | The file is filled in step with the log's writes |
| All plans expired together | A burst on the SQL workers and a p99 of 147 to 221 ms in second 31 of both first runs | Lifetimes vary from 15 to 30 s |
| Type speculation and omitted exception handlers | 96 traps in one run in spite of the trap limit; a cache miss or lock wait discarded compiled code | Three more compiler options, at no measurable cost (event loops 1.12 / 0.95 cores against 1.00 / 1.06) |

These were timed only together, alternating with their parent at 4,000 transactions a second while the host was slow:

| | p99 of the run | Median and 90th percentile of the seconds' p99 |
|---|---|---|
| Before | 194 / 361 / 199 | 71, 192 / 74, 192 / 90, 191 |
| After | 269 / 156 / 62 | 72, 256 / 67, 148 / 45, 69 |

Earlier, on the same VM but not alternating, the p99 was 129 ms at 3,900 before and 47 ms at 4,300 after.

## Causes that remain

The median p99 of 200 seconds at 4,500 a second, by the first of these that ran in each. Compaction has since been
[given a CPU budget](store-compaction.md).

| Compaction | A collection in the client | Old collection | Young collection | Drain | Flush | None |
|--:|--:|--:|--:|--:|--:|--:|
| 78 | 58 | 32 | 38 | 30 | 19 | 23 |

A young collection takes a core for 80 to 200 ms whatever the heap's size, and about 12 ms from each event loop in barriers and
safepoints. The node allocates 100 KB a transaction, so only their frequency could be lowered. The heap now grows by up to 128 MiB a
collection into prefaulted pages, and stops growing once collections are 8 s apart. On two cores at 2,000 a second, that took the median
second's p99 from 33 / 67 / 53 / 33 ms to 29 / 50 / 36 / 30, and the resident size from 1.4 to 2.2 GB. The p99 of the runs, 94 to 615 ms
against 101 to 455, did not change. The worst second that was examined had a late compilation and an old collection at once.

## What did not help

Quartiles of the seconds' p99, 30 seconds each, at 4,500 a second. Background threads are the compilers, collector, drain, flush and compaction.

| Setting | p99 |
|---|---|
| None | 24, 28, 49 |
| Background threads `SCHED_BATCH` | 25, 40, 62 |
| The same with nice 5 | 30, 36, 48 |
| With nice 10, and 0.5 ms slices for group, log writer and applier | 24, 30, 43 |
| Background threads `SCHED_IDLE` | 22, 29, 44 |

The guess was that the serial threads, which wait in run queues for half as long as they run or more, would gain most. A first series in a
fixed order seemed to confirm it, because the default always came first, while the node was still compiling. A low priority also risks a
compiler that never runs on a saturated cold node, and a Java thread that holds up a safepoint.

| Other attempt | Result |
|---|---|
| One core for each event loop, three nodes on 8 cores | 44, 60, 72 against 47, 54, 74; with the serial threads pinned too, 34, 48, 64. One run; not adopted. |
| `ZTenuringThreshold=1` | A quarter less CPU in young collections; median p99 36 / 40 against 34 / 37 |
| Compact object headers | 2,119 / 2,369 transactions/s against 2,201 / 2,493 |

## Five nodes on one machine

Their threads ran on all cores, and the guest's scheduler left a core idle while they waited. `cluster start` now confines each node
to a quarter more than its share. Eight cores with the client, switched within each run; the first was in a fixed order:

| Cores for each node | Closed loop, transactions/s | Median p99 at 1,800/s |
|--:|---|--:|
| 8 | 2,765 / 3,234 | 112 |
| 3 | 3,407 / 3,656 | 80 |
| 2 | 3,514 / 3,905 | 79 |

The price is that one node cannot use the whole machine. Machines with more cores were not measured.

## Schema changes

Each change cost about 55 ms of planning in interpreted code, since it invalidated every plan, and then recompilation. A plan on base tables
now records the definitions that it used, and serves every catalog in which they are unchanged. The [warm-up](warm-up.md) compiles the planner.
Worst p99 of the second after a change, three of each at 1,500 transactions a second, one run each, with all changes of this entry:

| | `CREATE TABLE` | `ADD COLUMN` on the busiest table | `CREATE INDEX` on another |
|---|---|---|---|
| Before | 192, 127, 100 | 92, 151, 150 | 138, 176, 148 |
| After | 22, 14, 16 | 69, 61, 62 | 30, 71, 19 |

## Bulk loads and large commits

Three nodes on 8 cores loaded 1 GB and then committed 100 MB three times, once before and once after the changes above and those to the
transport. Needless handovers fell from four to none, and the longest safepoint from 757 to 352 ms. Other commits still wait 0.6 to 0.8 s for
such a writeset, which precedes them in the order. Cold nodes that share too few cores still hand over once in a bulk load; a profile
shows their group threads waiting for the compile queue's lock and in the heap's `fallocate`.

## Connections

`LoginQueue` greets four clients of an event loop at a time. Beside 10,000 logins at once and then three times 10,000 with TLS, the p99 of 1,500
transactions a second was 189 ms against 267, in one run each. The TLS logins took as long as before (9.7 / 7.7 / 6.6 s against
10.2 / 8.1 / 5.8), and the plain ones 4.5 s against 3.2. Seconds with 170 to 330 ms remain when 10,000 sockets arrive or close together. Accepting
them more slowly would overflow the kernel's backlog.

With 10,000 busy connections, the node commits 5,319 / 4,822 transactions a second against 5,374 / 5,606 with 384: 99% and 86%.

## Memory

In a 1 GiB cgroup, the node ran 160 s of a closed loop at 3,290 transactions a second and passed verification, with at most 868 MiB resident.
The collector took 0.55 cores. With `memory = "8GiB"`, it reached 3.4 GB in four minutes at 4,500 a second.

The 1 GiB run had 70 safepoints of 40 to 90 ms. The wrong guess was the diagnostic command that trims malloc: calling glibc directly
(commit `ce8ae05`, removed) gave 99 of them, at 3,114 a second and 891 MiB. Their cause is unknown.

With `memory = "2GiB"` at 1,500 transactions a second, the resident size reached 1.44 GiB in seven minutes, and stayed between 1.38 and 1.50 GiB until the run ended
after forty. With the smaller heap described below, native memory grew by 15 MiB a minute until the node reached 75% of its memory in minute 26, and one trim
returned 277 MiB. The growth is therefore the block cache filling and then malloc's free pages, not a leak.

## What a collection costs

The guess was that its cost was fixed. Roots are only 11 of 95 ms; the rest marks and copies survivors, and the log of ZGC's pages showed two causes.

- Arrays above 256 KiB go to medium pages of 32 MiB, and each age has its own. The chunks of the write buffer had been made 500 KiB so that they would not be copied.
  In fact five young medium pages held 7 MiB, so every collection copied them again, and with the old ones they took over half of a 682 MiB heap.
  The buffer, its tree and filter, the drain's addresses and the conflict window now use chunks below that limit (`6161cbf5`).
- The log kept its last 32 MiB, 60,000 objects, in memory. It now drops what every member has applied and synced (`5344e09c`), and so fills only during a blip.

Each pair ran once for 80 s, as nodes of one cluster:

| Change | Young collections, and old | Their CPU, µs a transaction | Heap resident |
|---|---|---|---|
| Small chunks, 2 GiB node, 3,000/s | 104 and 18 before, 31 and 6 after | 14.3 + 14.2 before, 6.6 + 4.4 after | 934 MiB before, 676 after |
| Released log entries, 4 GiB node, 4,800/s | 14 and 3, then 15 and 2 | 3.6 + 1.6, then 2.3 + 1.0 | Equal |

A tenuring threshold of 1, higher fragmentation limits, a lower spike tolerance and no class unloading gained nothing. What still survives is the write buffer and the cached pages that each drain rebuilds.

## Bursts

One node on five cores at 9,000 transactions a second with two reads each, about 75% busy. The table has the p99 of the writes of each 100 ms window, by the threads that took at least 40 ms of it.

| | Windows | Median p99 | 90th percentile |
|---|--:|--:|--:|
| None | 833 | 17 | 35 |
| Drain | 80 | 33 | 85 |
| Young collection | 40 | 39 | 87 |
| Old collection | 18 | 63 | 191 |
| The client's collector or compiler | 22 | 58 | 93 |

The drain was paced by bytes, and its tree walk, read-back and page updates ran at nearly a whole core. It is now paced by its working time (`9f556335`): 1 window of 1,701.
Its more frequent pauses cost about 1% of a core.

Collector threads at nice 7 or `SCHED_IDLE` halved the writes above 50 ms during collections (2,793 and 2,717 against 5,527, switched within one run) but not the p99 of all writes
(61 and 57 against 54). Not adopted: every safepoint waits for a running collector thread, which a saturated node would not schedule.

Pacing, released log entries and [the cache's admission](apply-cost.md#cold-reads) were timed together, at 8,500 a second in alternating runs of 65 s:

| | p99 | Median of the seconds' p99 | Windows in which the host stole 40 ms or more |
|---|---|---|---|
| Before | 60 / 63 / 67 | 34 / 40 / 39 | 1 / 32 / 2 |
| After | 90 / 49 / 45 | 41 / 31 / 24 | 62 / 0 / 1 |
