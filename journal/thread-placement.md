# Pinning the event loops

## Problem

On five 8-core VMs at saturation, two cores of each were idle while 4.5 threads waited for one, 2.0 of them event loops. Linux searches few cores for an idle one once most are busy,
so a thread that wakes often queues behind another.

## Measurements

Placements were switched within one run. On those VMs, one core for each of the six loops gave 1.19, 0.98, 1.04, 1.11, 1.18 and 1.26 times the rate, in slices of 6 s.

On one 32-core VM, two nodes had 8 cores each, at 19,000 to 29,000 transactions a second over loopback. Each placement had 18 slices of 2.5 s, in six runs.

| Placement | Rate | Loops waiting for a core |
|---|--:|--:|
| None | 1 | 0.45 |
| One core for each loop | 1.00 | 0.45 |
| The same, with the group, log, apply and write threads on the two other cores | 1.00 | 0.33 |
| The same, with one of those for the group thread and one for apply | 1.01 | 0.40 |
| The same as the second, with time slices of 0.3 ms for the loops | 1.01 | 0.39 |
| The same as the second, with the loops under `SCHED_BATCH` | 0.97 | 0.46 |
| All other threads but the workers on the two other cores | 0.48 | 4.0 |

That machine's loops hardly wait, so it shows only that pinning does no harm. Its nodes also had two idle cores, which therefore are not all due to placement.

## Design

- The loops are pinned only above 40% utilization. Below it, the kernel finds an idle core, which is better than waiting for a collector thread on one's own. The threshold also
  keeps two nodes that were each sized for the same machine from being pinned together for long. It was not tuned.
- A thread inherits its creator's affinity, and loops start carriers and pool threads. New threads therefore get all cores within 200 ms.

## Workers

A cache miss woke a carrier, and then the timer thread, because an idle worker waited with a timeout. That was 17% of the workers' samples. The pool now limits the count of idle workers instead.

The 39 carriers stay. They waited for 2.0 cores at 11,000 misses a second, which is 0.2 ms for each, and reads from a real disk need the concurrency.

## The serial threads

The guests' kernel puts a woken thread on a core that is already running. On a saturated node the pinned loops still waited for 1.7 to 2.1 cores, behind the apply, group and log threads among others, which preempt them at nice -10.
[Variants took turns](pacing-of-event-loops.md#method) on five 8-core machines. The figures are changes in % against pinned loops alone, with their standard errors.

| Placement on the two cores without a loop | Rate at saturation | Write p99 |
|---|--:|--:|
| Apply and write thread on one, group thread and log writer on the other | +5.2 (2.5); +6.5 (1.4) | +10.5 (9.8); −7.7 (5.1) |
| All four on both cores | +0.8 (1.6) | −8.3 (5.9) |
| The first row, with the drain, compaction and the compiler on those cores too | +7.4 (1.5) | −19.4 (2.7) |
| **The first row with the write thread left free**, against that row | +1.5 (1.5) | +1.5 (2.3) |
| That with only three nodes, against pinned loops alone | +0.2 (2.4) | −9.7 (4.5) |

At 18,000/s the first row lowered the write p50 by 5.5% (6.8) and the read p50 by 5.1% (2.4). The third row's drain and compaction did half of their work in its slices, so its gain was deferred work.
The write thread stays free, since sharing a core with it raised apply's queue from 3 to 5 ms, and a catch-up needs both at full speed.

Without a gain beyond 1.5 standard errors: nice -10 or slices of 0.5 ms for the loops, `SCHED_BATCH` for the store's threads, and pinning the routers' threads.
A node with fewer than 8 cores has at most one without a loop, and pins no serial thread.
