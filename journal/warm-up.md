# Warming up a new process

## Problem

Five new nodes on one 8-core VM need 20 to 27 s of load to reach full speed. Each spends about 12 s of CPU in the optimizing compiler,
and runs profiling code meanwhile. The method is that of [tail-latency.md](tail-latency.md).

## Options

| Option | Result |
|---|---|
| Six compiler threads | Full speed after 20 to 25 s, and half the throughput in the first seven |
| Less inlining (`InlineSmallCode=1000`) | 30% less compilation and about 8% more transactions in the first 36 s, but 7 to 9% more CPU in the event loops for good |
| A class data archive | Ready after 3.2 / 3.0 / 3.3 s against 3.9 / 4.4 / 4.2, on a busy machine. It needs a training run of 10 s in every build, and compiles nothing. |
| An ahead-of-time cache | Ready after 3.5 / 3.3 / 3.8 s, with the same drawback |
| Statements on a scratch database | Adopted |

Hundreds of transactions in each of the first seconds of a closed loop, with a client that is cold itself:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Load at once, median of three runs | 5 | 11 | 12 | 16 | 16 | 16 | 17 | 15 |
| After 50 idle seconds, one run | 12 | 22 | 26 | 33 | 40 | 40 | 43 | 44 |

The warm-up takes 19 s on four cores, and 40 s when five nodes share eight. Its profiles cost little later: after 35 s of load,
paired nodes committed 3,850 / 4,411 / 4,235 / 3,897 transactions a second with it and 4,083 / 4,313 / 4,355 / 3,938 without.

A single 4-core node that gets 2,000 a second from a cold client gains nothing: the p99 of its first three seconds is 386, 135 and
17 ms after the whole warm-up, and 323, 174 and 14 ms when the data is loaded at once.

## Design

The scratch database has the real socket, session, transaction and store code, so that type profiles match. Its group is a loopback: a real one
would need certificates, ports and a log whose syncs compete with the node's. The statements are common OLTP forms on a schema of their own,
as text and prepared, with schema changes and an error.

The first version stopped only above 500 statements a second. A light load on nodes that share a machine would then compete with five
warm-ups, so it now pauses at every statement or commit. Five idle nodes that warmed up on two cores changed their sequencer four
times, so a node with one core skips it. On eight cores that happened once in three starts.

## What it does not solve

It never delays readiness, so **a node that restarts under load, or a cluster that is loaded at once, gains only the loading of classes**. It [later began during the recovery](restart-under-load.md).
Holding a node back for 20 s would lengthen every rolling restart and every recovery. The HAProxy example has `slowstart` instead.

## A second attempt at the first seconds

Three single nodes with their clients shared one 8-core VM at once, because its halves differ by more than the options do. The table has
transactions a second over the first 21 s of a closed loop.

| Option | With | Without |
|---|---|---|
| Ahead-of-time cache with method profiles, trained on 12 s of the warm-up | 1,362 | 1,299 |
| First-tier compiler only | 1,276 | 1,299 |
| Profiling delayed while the compiler is busy (`Tier3DelayOn=1`) | 1,274 / 1,109 | 1,262 / 1,095 |
| The same with lower thresholds | 1,450 / 1,241 | 1,276 / 1,354 |
| No optimization of class loading code | 1,323 / 1,143 | 1,262 / 1,095 |
| Less inlining | 1,384 / 1,358 | 1,276 / 1,354 |

**None was adopted.** The cache doubles the first three seconds and then gains nothing: it holds profiles but no code, and the optimizing compiler still needs 20 s
of CPU, against 24. It took 30 s to create. That time is spread over 1,800 methods, none above 3%.

Cheaper [collections](tail-latency.md#what-a-collection-costs) did not shorten the start either: 2,361 / 2,320 / 1,901 against 2,302 / 2,290 / 1,943 for `c761dfd`.

## Blips

A node that is cut off completes nothing, so it looked idle and resumed its warm-up just before its backlog arrived. `ActivityCounter` now counts an
unreachable member of the view, a waiting reason and an undelivered broadcast as activity.

## Through a router

Without traps, code is never compiled again, so the guess was that a warm-up on direct connections leaves routed sessions slower for good. Two single nodes ran side by side, on one core each, at 1,100 routed transactions a second.

| Pair | Warm-up | Its duration | Compiler in the first 20 s | p99 of the first four intervals of 2 s, ms | Loops' user time later, µs a transaction |
|---|---|--:|--:|---|--:|
| 1 | None | | 4.6 s | 3,672, 3,938, 4,012, 4,353 | 334 |
| 1 | Direct | 35 s | 5.3 s | 706, 438, 43, 33 | 355 |
| 2 | Direct | 30 s | 5.1 s | 428, 111, 210, 151 | 313 |
| 2 | Three quarters through a router | 41 s | 3.6 s | 316, 162, 39, 41 | 321 |

The guess was wrong, and the first seconds gain little. The commit "Warm up through a router" has it, and the next one removes it.
