# Pools of 32 connections

## Problem

The comparisons with Galera reach 6x with hundreds of connections a node. With 32, release 0.1.0 had 2.9x on `oltp_write_only` and 2.5x on the on-sale,
and the target is 5x. **It is missed.** Such a load is bound by latency: its rate is 160 divided by the time of one transaction.

## Method

`blipdb compare` on an otherwise idle 32-vCPU AMD EPYC VM: five nodes with 4 cores each, one disk, and no JVM warm-up except the load itself. The hosts'
speed varies by a factor of two within minutes, so a temporary build switched between variants every 0.5 s on all nodes at once, and timed the
waits. Each figure is the median of 3 to 5 such intervals, and three figures are three runs.

## Where the time goes

The two quieter runs, with the loop paced by the commit rate alone, and unpaced. Times are means in ms.

| | `oltp_write_only`, paced | Unpaced | On-sale, paced | Unpaced |
|---|--:|--:|--:|--:|
| Read barriers: none, and 6.6 of them | | | 11.4 / 11.7 | 7.6 / 8.2 |
| First lock | 4.7 / 4.3 | 3.5 / 3.2 | 3.0 / 3.1 | 2.5 / 2.7 |
| Commit | 3.9 / 3.6 | 3.0 / 2.8 | 2.6 / 2.6 | 2.2 / 2.4 |
| The rest: 6 and 13 round trips of the client, with execution | 1.9 / 1.8 | 2.2 / 2.1 | 9.2 / 9.1 | 7.5 / 8.3 |
| Total | 10.5 / 9.7 | 8.7 / 8.0 | 26.1 / 26.5 | 19.8 / 21.6 |
| Busy cores of a node's 4 | 2.3 / 2.3 | 3.0 / 3.0 | 2.4 / 2.5 | 2.9 / 2.9 |
| Of those, the group thread | 0.32 / 0.33 | 0.67 / 0.71 | 0.57 / 0.58 | 0.82 / 0.81 |

A log round has an fsync of 0.5 to 0.7 ms, the wait for the one in progress, and eight handoffs between threads: the event loop, the origin's group thread,
the sequencer's, a follower's, its log writer and back, the origin's, the apply thread, and the event loop. A barrier has five. That makes about 0.2 ms for a
handoff, on cores that are three quarters busy and through group threads that are themselves 70 to 80% busy.

## Options

Transactions per second. Every row after the second also has no pacing.

| Change, by itself | `oltp_write_only` | On-sale |
|---|--:|--:|
| None | 12,983 / 15,265 / 16,491 | 5,148 / 6,119 / 6,046 |
| **No pacing** | 14,672 / 18,482 / 19,973 | 5,743 / 8,086 / 7,414 |
| Lock commands are not batched for 1 ms | 14,887 / 18,795 / 20,164 | 5,644 / 7,744 / 7,502 |
| The group thread polls for 0.2 ms before it blocks | 15,964 / 19,272 / 19,763 | 6,257 / 8,160 / 7,058 |
| The apply thread polls too | 14,453 / 19,550 / 20,190 | 5,757 / 7,429 / 7,130 |
| Nice -10 for the group thread and the log writer | 13,462 / 19,165 / 19,408 | 5,948 / 7,513 / 7,501 |
| Barriers ask only the fastest quorum | 14,937 / 18,374 / 19,971 | 5,795 / 7,497 / 6,749 |
| The first `UPDATE` takes a barrier and no explicit lock | 17,127 / 20,828 / 21,572 | 5,772 / 7,703 / 6,498 |

Only pacing matters. The guess was that waking idle vCPUs is the cost of a handoff, so polling would gain most. It gained -5 to 9%, for up to 0.25 cores more in that thread.
Unbatched lock commands save 0.4 ms of the lock's wait, but not measurably of the whole. The last row would give up the exclusion of a claiming `UPDATE`
for 8 to 17%. None of these switches was kept.

## Decision

Pacing saves 0.3 cores, which matters on a saturated node and between machines. In both cases a broadcast is slow anyway. So the interval is also limited
to a quarter of the time beyond 3 ms that the member's own broadcasts take. The number of broadcasts in flight would not tell the cases apart, since in
saturation the requests queue in the event loops.

This host was much busier: its vCPUs waited 38 to 275 s in a run.

| Load | By rate alone | Also by latency | No pacing |
|---|--:|--:|--:|
| `oltp_write_only`, 32 connections | 8,903 / 14,122 / 9,793 | 8,903 / 16,777 / 10,968 | 9,639 / 16,263 / 10,078 |
| On-sale, 32 connections | 3,214 / 4,259 / 6,229 | 3,369 / 4,116 / 7,769 | 3,335 / 3,997 / 8,356 |
| On-sale, 768 connections | 12,218 / 11,624 / 18,438 | 11,790 / 10,200 / 19,271 | 10,844 / 11,287 / 17,684 |
| Its group thread, cores | 0.31 / 0.30 / 0.31 | 0.31 / 0.31 / 0.35 | 0.36 / 0.37 / 0.44 |

With 768 connections a broadcast took 5 to 11 ms, so both policies chose nearly the same interval, and their differences show the noise.

## Result

```sh
./blipdb compare --rounds 1 --duration 5 --workloads oltp_write_only:32,onsale:32 --systems galera --warmup 1
./blipdb compare --rounds 1 --duration 5 --workloads oltp_write_only:32,onsale:32 --systems blipdb --warmup 13
```

Three alternating runs at the commit of that decision, with `warm_up_timeout = "0s"`. Every on-sale run passed verification.

| Workload | BlipDB | Galera | Ratio of medians | p99, ms | Galera's |
|---|--:|--:|--:|--:|--:|
| `oltp_write_only` | 15,345 / 16,595 / 16,559 | 5,870 / 6,031 / 5,792 | **2.8x** | 21 / 19 / 17 | 135 / 115 / 123 |
| On-sale | 7,686 / 7,559 / 7,564 | 3,060 / 3,155 / 3,174 | **2.4x** | 14 / 14 / 12 | 32 / 18 / 17 |

Here sysbench was the first load of a new JVM. As the second load, and unpaced, it reached 3.1 to 3.4 times the Galera runs that alternated with it.

## The limit

5x leaves 5.5 ms for `oltp_write_only` and 10 ms for the on-sale. The former's two log rounds alone take 6 ms, and the latter's barriers 8. Without any of the
barriers the on-sale would take 12 to 13 ms. CPU binds next: unpaced, a transaction takes 0.77 and 1.85 ms of the nodes' 20 cores, which allows 4.4x and 3.4x with no
wait at all. Small batches cause that cost, since every packet, sync and wake-up serves only a few requests.

## Against c513ed0

With direct connections, no workload should be slower than in release 0.1.0, and the on-sale should reach 1.5x. **Both are missed.** The on-sale's capacity equals
the release's. `oltp_read_write` loses 10 to 27% and `lock_and_count` a third. With saturating pools, `oltp_write_only` and `best_available` lose about 5%.

The machine and cores are those of the method above. Each series is three alternating runs, each on a new cluster with its commit's load generator.
A workload is measured for only 4 s, and the JVMs are 45 s to 3 minutes old. Cells are transactions per second, in the order of the runs.
Every on-sale and hot-event run passed verification.

```sh
w=oltp_write_only u=oltp_update_non_index r=oltp_read_write
./blipdb compare --rounds 1 --warmup 2 --duration 4 --systems blipdb --workloads "$workloads"
```

### Before the change to `getMaximum`

`workloads` was `$w:256,$r:32` twice, then `$w:256,$w:32,$u:256,$u:32,$r:32,$r:128`, `onsale:768` twice and the hot-event patterns. The last
occurrence of each counts. The new build (`d60a0913` with a switch) ran three more sysbench loads before the on-sale, with its claims off.
The vCPUs waited 1 to 10 s in a run.

| Workload | Connections per node | c513ed0 | New | Ratio of medians | Ratio of best runs |
|---|--:|--:|--:|--:|--:|
| `oltp_write_only` | 32 | 19,080 / 20,120 / 21,097 | 23,700 / 24,185 / 23,156 | 1.18 | 1.15 |
| `oltp_write_only` | 256 | 35,268 / 40,514 / 39,787 | 37,126 / 38,703 / 37,653 | 0.95 | 0.96 |
| `oltp_update_non_index` | 32 | 35,728 / 38,678 / 39,739 | 79,849 / 77,631 / 79,080 | 2.04 | 2.01 |
| `oltp_update_non_index` | 256 | 124,892 / 138,779 / 147,812 | 153,788 / 164,020 / 162,108 | 1.17 | 1.11 |
| `oltp_read_write` | 32 | 9,199 / 10,076 / 10,454 | 7,806 / 7,902 / 7,980 | 0.78 | 0.76 |
| `oltp_read_write` | 128 | 7,444 / 8,298 / 8,947 | 7,341 / 7,485 / 7,497 | 0.90 | 0.84 |
| `onsale` | 768 | 22,131 / 26,424 / 25,736 | 24,365 / 26,461 / 24,682 | 0.96 | 1.00 |
| `general_admission` | 32 | 21,544 / 22,658 / 22,619 | 33,745 / 37,346 / 35,552 | 1.57 | 1.65 |
| `best_available` | 32 | 14,023 / 14,945 / 15,298 | 16,582 / 16,610 / 17,444 | 1.11 | 1.14 |
| `lock_and_count` | 32 | 632 / 813 / 853 | 436 / 550 / 566 | 0.68 | 0.66 |
| `chosen_seat` | 32 | 61,060 / 63,596 / 63,519 | 68,109 / 67,260 / 68,297 | 1.07 | 1.07 |
| `foreign_key` | 32 | 23,486 / 24,266 / 24,092 | 34,184 / 36,232 / 34,700 | 1.44 | 1.49 |

### At `a4d40520`

The same four loads and `onsale:768` warmed the JVMs, and the workloads followed in the table's order, with one more `$r:32` before sysbench's. The two pools of `onsale`, `$w` and `$u` ran larger first.
**The host was overloaded from the sysbench part of the new build's second run onward.** The vCPUs waited 32 / 2 / 1,347 s for c513ed0 and 5 / 467 / 1,350 s for the new build.
The sysbench medians therefore compare a disturbed run with a quiet one; the best runs, and the table above, are the better estimate. In the third pair, with both disturbed, the new build's on-sale had 0.74 of the release's rate.

| Workload | Connections per node | c513ed0 | New | Ratio of medians | Ratio of best runs |
|---|--:|--:|--:|--:|--:|
| `onsale` | 32 | 7,728 / 8,431 / 3,892 | 9,285 / 9,160 / 3,446 | 1.19 | 1.10 |
| `onsale` | 768 | 19,511 / 25,838 / 16,769 | 27,070 / 26,210 / 12,361 | 1.34 | 1.05 |
| `general_admission` | 32 | 21,690 / 22,931 / 13,204 | 34,813 / 35,388 / 13,894 | 1.61 | 1.54 |
| `general_admission` | 128 | 45,562 / 50,845 / 27,916 | 62,523 / 61,409 / 25,837 | 1.35 | 1.23 |
| `best_available` | 32 | 13,488 / 15,521 / 8,149 | 16,117 / 16,110 / 7,718 | 1.19 | 1.04 |
| `best_available` | 128 | 10,977 / 11,718 / 7,731 | 10,892 / 10,627 / 7,050 | 0.97 | 0.93 |
| `lock_and_count` | 32 | 647 / 754 / 428 | 480 / 508 / 399 | 0.74 | 0.67 |
| `chosen_seat` | 32 | 61,926 / 64,751 / 28,136 | 64,579 / 63,924 / 27,513 | 1.03 | 1.00 |
| `chosen_seat` | 128 | 128,459 / 138,046 / 77,795 | 158,988 / 155,499 / 67,239 | 1.21 | 1.15 |
| `foreign_key` | 32 | 24,170 / 24,221 / 17,927 | 35,885 / 36,280 / 15,079 | 1.48 | 1.50 |
| `foreign_key` | 128 | 61,711 / 63,577 / 38,123 | 80,814 / 79,102 / 32,146 | 1.28 | 1.27 |
| `oltp_write_only` | 32 | 19,927 / 20,670 / 10,965 | 22,299 / 9,515 / 10,360 | 0.52 | 1.08 |
| `oltp_write_only` | 256 | 38,345 / 41,190 / 20,492 | 38,574 / 20,390 / 25,834 | 0.67 | 0.94 |
| `oltp_update_non_index` | 32 | 38,410 / 38,530 / 29,308 | 80,307 / 38,199 / 45,060 | 1.17 | 2.08 |
| `oltp_update_non_index` | 256 | 136,305 / 146,371 / 77,485 | 170,567 / 84,011 / 84,874 | 0.62 | 1.17 |
| `oltp_read_write` | 32 | 10,569 / 9,550 / 4,469 | 7,698 / 3,677 / 4,210 | 0.44 | 0.73 |
| `oltp_read_write` | 128 | 8,896 / 8,909 / 4,477 | 7,271 / 3,530 / 4,723 | 0.53 | 0.82 |

### Causes

| Cause | Evidence |
|---|---|
| The first write's claim | With claims off, later in the same JVMs: `oltp_read_write` 8,964 / 8,895 / 8,764 (+13%), and `oltp_write_only` 28,000 / 27,149 / 28,634 with 32 connections (+18%) and 40,968 / 38,765 / 41,487 with 256 (+9%). That is all of the latter's loss, and nearly half of the former's. |
| CPU of `oltp_read_write` | 2,284 µs a transaction against 1,749, and 2,059 without claims. In one profile of three nodes on a busy machine, response digests were 8% of the event loops' Java samples, and replays 6%. Of 3,852 replays, 3,850 ended in a mismatch, since a range that was read had changed. Neither was switched off to confirm its share. |
| No polling around a lock handoff | See below. |
| Slower warm-up | A JVM's first load, `oltp_write_only`, had 15,327 / 15,673 / 16,899 against 16,627 / 23,065 / 25,949. The JVM options are the same. The cause was not found. |
| `best_available` with 128 connections | Not investigated. It takes 20 to 35% more CPU a sale. |

**Wrong guess:** that the claim's round makes `oltp_write_only` lose most with a small pool. There the new build is faster, probably by the pacing decided above.

### Options

| Option | Verdict |
|---|---|
| Answer a claiming write before its lock is granted | Not built. Its row count is what tells an application that it owns the row, so two workers could both act. |
| Grant a lock before its entry is synced | Not built. It could save the sync, 0.5 to 0.7 ms of 3, but none of the CPU, which binds in the loads that lose. The lock table would have to run ahead of delivery and be undone at a handover. |
| Skip the replay of a shape that nearly always ends in a mismatch | Not built. It could save up to the 6% above, and would turn some commits into error 1213. |
| Poll around a lock handoff again | A prototype is `dff2012e`, removed by `a4d40520`. `lock_and_count` made 279 / 686 / 727 against 163 / 413 / 414, alternating, in JVMs 40 s old; the first pair ran on an overloaded host. That is 1.7x, more than the loss, for 13.5 ms of CPU a sale instead of 9. So [removing it](locks-in-the-log.md) as noise was a mistake. It is not kept only because it lacks the [trials](lock-handoff.md#polling-can-lose) and any test under faults. The trials need a count of commits that all nodes share, and the successor should come from the lock's queue. |
| **Read the highest `AUTO_INCREMENT` value from the latest snapshot** | Kept. A read of the transaction's snapshot traversed one version for every commit that had raised the value since. The value only grows while the catalog version is the same; otherwise the own snapshot is read. The traversal was 10% of an event loop's allocation and 1 to 3% of its CPU in a write-only profile. The gain was not measured by itself, and is below the noise of these tables. |
