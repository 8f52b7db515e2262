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
