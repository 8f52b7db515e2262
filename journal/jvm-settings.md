# The garbage collector, the heap size and the compiler

## Problem

A new node fell seconds behind at a rate that it later served easily, and the p99 of a warm one had spikes of 100 to 500 ms.
ZGC had been chosen without a comparison.

## Method

The speed of the test VMs varied by up to 40% between consecutive runs. Unless stated otherwise, two variants therefore ran at
the same time on the two halves of one 8-core VM, and swapped halves in each round. Each half had a single node on 3 cores and
the on-sale client on 1, at 2,500 write transactions a second with reads, without a ramp, measured from second 22 to 32.
Differences below 5% are noise. The VMs get memory from their host on demand, so a first touch costs more than on hardware.

## Heap growth

The slow start looked like compilation. But the backlog stopped growing, abruptly, when the resident size reached the soft heap
limit: ZGC fills the limit that it has before it reuses a page, and its heap is shared memory, which gets no huge pages by default.
`HeapSizer` starts the limit at 384 MiB and adds a step for each collection.

| Soft limit, with `memory = "20GiB"` | Transactions/s | Median latency | Resident |
|---|---|---|---|
| 5 GiB after the first collection | 1,963 / 1,966 / 1,697 | 3,277 / 2,148 / 3,287 ms | 4.5 to 4.8 GB |
| Steps of 32 MiB | 2,591 / 2,510 / 2,565 | 10 / 3 / 7 ms | 1.3 to 1.4 GB |

Steps of 8 MiB against 32 MiB gave a p99 of 78 / 217 / 47 ms against 130 / 132 / 128 ms at equal CPU. The step is 16 MiB.

`HeapPrefaulter` then touches the next 128 MiB after each collection. The table counts the seconds, out of 45, with a p99 above
100 ms, at 2,200 transactions a second.

| Data directory | Without | With |
|---|---|---|
| On a disk that both halves share | 3 / 2 / 13 / 8 / 16 / 9 | 1 / 4 / 7 / 8 / 7 / 9 |
| In memory | 3 / 6 / 6 / 10 / 5 / 6 | 2 / 5 / 2 / 7 / 2 / 4 |

Touching 2 GiB at the start instead (`-Xms2g -XX:+AlwaysPreTouch`) was no better (4 / 5 against 3 / 4) and delayed readiness by 2 s.
A sudden allocation of more than 128 MiB, as in a very large transaction, still touches its pages itself.

Spikes of 100 to 250 ms remain at 65% utilization. In a timeline of threads they coincide with a background thread that takes one
of the three cores (recompilation, the store's drain, a flush, an old collection) while the event loops wait to run. Neither a lower
priority for the store's threads (p99 135 / 39 ms against 65 / 45) nor huge pages for `malloc` (138 / 95 against 150 / 150) removed them.

The steps and the prefaulting [were revised later](tail-latency.md).

## Collector

G1 and Shenandoah ran with huge pages and compact headers.

| Comparison | Result |
|---|---|
| G1 with a 15 ms pause goal (commit `a57d458`) against ZGC with `HeapSizer` | Event loops 531 / 460 / 515 µs a transaction against 570 / 544 / 531. G1 paused for a median of 16 ms and at most 104 ms. |
| The same with five nodes, closed loop, on a busy 32-core machine, one run each | G1 12,218/s at 986 µs, p99 215 ms; ZGC 13,853/s at 953 µs, p99 132 ms. G1 paused for a median of 40 ms and at most 242 ms. |
| Generational Shenandoah against ZGC with a fixed limit | 2.69 / 2.50 / 2.78 cores against 2.43 / 2.43 / 2.49, at 4 to 6% less throughput |

ZGC stays. G1's code is somewhat faster, but its pauses exceed the latency target and at times the handover timeout.

## Without a useful effect

| Setting | Cores of the event loops, with against without | Other effects |
|---|---|---|
| Compact object headers, ZGC | 1.38 / 1.32 / 1.37 against 1.32 / 1.21 / 1.37 | |
| Transparent huge pages, G1 | 1.21 / 1.33 / 1.26 against 1.22 / 1.28 / 1.23 | The guess that TLB misses dominate was wrong. |
| Allocation prefetch for writing, 512 bytes ahead | 1.34 / 1.08 / 1.17 against 1.42 / 1.03 / 1.12 | |
| No speculative traps (`PerMethodTrapLimit=0`) | 1.33 / 1.38 / 1.34 against 1.18 / 1.23 / 1.27 | p99 137 / 210 / 351 ms against 260 / 392 / 369 ms. Adopted later; see the next section. |
| Less inlining | 1.16 / 1.33 / 1.23 against 1.05 / 1.22 / 1.13 | 8 to 9 s of optimizing compilation, not 15 to 16 s |
| No inlining across the layers | 1.20 / 1.11 / 0.93 against 1.14 / 1.19 / 0.87 | 10 to 15% less compilation |
| Only the first-tier compiler, one run | 1.36 against 0.95 | The start was as slow, which pointed to the heap. |

## The first blip

The first blip of a run cost several times more than later ones, with the same commit gap. The optimizing compiler omits branches
that have never run, so a blip sends hot methods back to the interpreter on every node, just when a backlog must drain. Blips are
rare in production, so most are a first one of their kind.

Five nodes and the client shared one 8-core VM at 1,500 transactions a second. Each run had one 1 s blip, aimed at the sequencer.

| Blip p99, median (range) | Default compiler | `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` |
|---|---|---|
| Isolation, both variants on each of 16 VMs in alternating order | 295 ms (73 to 1,822) | 107 ms (39 to 361); lower on 15 of 16 |
| Bridge, 7 and 8 different VMs | 347 ms (132 to 890) | 62 ms (23 to 114) |

The flags applied to the client too. Less inlining, which shortens the recompilation, gave about half of the gain in an earlier
series. The launcher sets the two flags: blip p99 matters more than the 10% of event-loop CPU that they cost.

### Recovering their cost

On two saturated cores, the default compiler commits 12 and 16% more than the two flags allow.

| Attempt | Result |
|---|---|
| Both limits 1 | 7, 7, -2 and 36% more throughput, but 489 traps on five nodes in two 1 s pauses, against 620 by default and 10 with limits of 0 |
| Choosing methods | The traps are spread over the group, Netty, the executor and the store, and the limits are no per-method option |
| More inlining (`InlineSmallCode=5000`) | 2,740 / 3,027 transactions/s against 3,238 / 3,006 |

A limit of 0 also disables each intrinsic that has a trap as its slow path, and one of them allocates every capturing lambda: 54 ns
instead of 3, and 1.6% of the event loops and 4.5% of the group thread in a profile. The limit is not applied to a method that has no
profile. The launcher therefore excludes `DirectMethodHandle.allocateInstance` from the first-tier compiler, has the optimizing one inline it, and raises
its thresholds out of reach. Its share fell to 0.3%. Throughput did not measurably change: eight pairs ranged from -15 to +14%, with a mean of -1%.

## The first seconds

With sysbench `oltp_write_only` on 16 connections, a node that has only loaded the tables commits 1,905 / 2,162 / 1,722
transactions in its first second, 4,100 to 5,000 in its third and about 6,400 in its twelfth. An ahead-of-time cache, trained on
the on-sale, gave 2,858 / 3,503 / 2,495 in the first second, no consistent gain after it, and readiness 0.7 s earlier. It needs a
training run in every build, and was not adopted. A warm-up before readiness was not built, because it lengthens every restart;
one in idle time [was](warm-up.md).

A cold node that gets a third of its capacity from a cold client still has a p99 of 0.6 to 1.0 s for three to six seconds, and
on the slowest host up to 2.1 s for nine.

## Traps, measured again

The load generator had since been fixed, and the flags had applied to it too, so their justification was in doubt. `a7a1d82e` gave nodes a
limit of 1 and left the client at 0; `c95d0e4d` removed it.

| | Limit 0 | With traps |
|---|---|---|
| User time of the event loops, µs a transaction; nodes that share all cores at once | 262; 293 | 247 with a limit of 1 or 100; 258 with 100 |
| First blip p99, ms: the sequencer of three 2-core nodes pauses for 1.9 s, at 1,200/s | 46 / 48 / 40 / 48 | 62 / 45 / 52 / 51 (limit 100) |
| The same: the sequencer of five nodes on 8 cores is isolated | 179 / 125 / 137 | **877 / 763 / 294** (limit 1) |
| A bridge, 12 s later | 131 / 126 / 123 | 176 / 92 / 156 |

The pause suggested that traps had become affordable, and the isolation refuted it. In a pause, a node takes 26 to 74 traps and up to 2.5 s of
compilation. Few are in the executor: most are in the group, and in the Netty and JDK code that it shares with the event loops. So no package can be
exempted, even if the limit were a per-method option, and a warm-up would have to rehearse each fault over real TLS connections, in idle time that
a node may never have. The gain would be about 3% of a node's CPU. **Both are not achieved; the flags stay.**

## Keeping only some traps

Three nodes ran at once under `scripts/measure-event-loop`. Figures are a saturated loop's user time for a transaction, in µs, in the last four intervals.

| Options | Result | The launcher's, at the same time |
|---|---|---|
| The default trap limits | 146, 148, 135, 149; in another run 160, 148, 170, 153 | 166, 177, 157, 182; 166, 173, 180, 175 |
| `-XX:-OmitStackTraceInFastThrow`. The guess was that a limit of 0 inlines a throw at every null and range check, which this replaces by a trap that no blip takes. | 165, 168, 156, 172; in another run 198, 223, 194, 191 | 166, 177, 157, 182; 191, 210, 202, 185 |
| The default limits with `-XX:-UseInterpreter`, which only keeps the branches that were never taken | 6,063, 2,002, 748, 425: still cold after two minutes | 166, 173, 180, 175 |

The limits cost about 12% of a loop, and neither option recovers that.

## Huge pages for the heap

ZGC's heap is shared memory, for which distributions turn huge pages off. `MADV_COLLAPSE` lets a process ask for them, so `HeapPrefaulter` now does.
Writing 64 MiB of prefaulted heap for the first time took 2.3 ms, against 26 ms for untouched small pages. As nodes of one cluster, in three intervals of two runs, µs a transaction:

| | Prefaulter | Event loops, user time | Apply thread |
|---|---|---|---|
| Small pages | 21.6 / 21.6 / 20.8 | 87 / 108 / 113 | 26.8 / 30.4 / 29.9 |
| Huge pages | 12.8 / 12.4 / 11.6 | 91 / 103 / 108 | 25.8 / 27.7 / 26.9 |

Huge pages for malloc and the code cache added nothing measurable, alone or with compact headers and without safepoint polls in counted loops.

## Removals

Three single nodes ran at once, each on three cores with a client on a fourth, at 1,500 transactions a second, and rotated cores in each of
three rounds. Other work loaded the rest of the machine. The figures are the node's µs a transaction from second 30 to 48.

| Variant | User time | With system time | Resident, GB | Decision |
|---|---|---|---|---|
| Unchanged | 734 / 731 / 821 | 1,264 / 1,291 / 1,404 | 1.5 / 1.5 / 1.3 | |
| Without the lambda compile commands | 725 / 802 / 846 | 1,313 / 1,301 / 1,433 | 1.4 / 1.4 / 1.3 | Removed, and then restored: a saturated event loop took 289 µs a transaction without them and 273 with them, at the same time, and the event loops limit the cluster. |
| Without `HeapFile`, `HeapPrefaulter` and `ClassPreloader`, in steps of 32 MiB | 856 / 830 / 877 | 1,420 / 1,362 / 1,371 | 1.1 / 1.1 / 1.1 | The first two stay: 7 to 17% more user time. |

The last row does not separate the huge pages from the faster growth that prefaulting allows. No supported option replaces `HeapFile`:
`UseTransparentHugePages` reaches ZGC's heap only if `shmem_enabled` is not `never`, the kernel's default.

`ClassPreloader` is removed. It acts only at the start and in a first blip, where it [measured no gain](first-blip.md). Readiness did not change either: 4.0 / 6.2 / 3.7 s
without it against 3.9 / 6.1 / 3.6 s. Busy polling had already gone when [locks moved into the log](locks-in-the-log.md).

## Collectors without load barriers, again

Five two-core nodes at saturation through three routers, one run each in this order. The host became faster meanwhile, so the nodes' CPU time is also given relative to that of the
routers, whose options did not change. All but ZGC had huge pages, compact headers, compressed references and a pretouched heap.

| Collector | Transactions/s | Nodes, µs a transaction | Relative to the routers | Median and longest pause under load, ms | Longest in the whole run |
|---|--:|--:|--:|--:|--:|
| ZGC | 8,174 | 1,107 | 2.06 | 6, 33 | 105 |
| G1 with a young generation of 1 GiB | 9,189 | 1,008 | 1.99 | 41, 370 | 370 |
| Parallel, the same | 11,304 | 812 | 1.73 | 33, 44 | 341 |
| ZGC with compact headers | 12,301 | 759 | 1.84 | 7, 24 | 29 |
| G1 with a pause goal of 20 ms and a tenuring threshold of 1 | 14,307 | 649 | 1.67 | 21, 56 | 76 |
| Generational Shenandoah | 10,665 | 907 | 2.17 | 6, 19 | 23 |

The better G1 setting saves about 10%, also as one node of a mixed cluster. It is in the commit "Try G1 with a pause goal of 20 ms", and the next commit removes it, because of its tails.
Beside 200 grouping reports on three two-core nodes, with [admission](admission.md):

| | ZGC | G1 |
|---|--:|--:|
| The on-sale's p99, as a multiple of its baseline | 2.7, 2.3 | 21, 16 |
| Longest pause, ms | 15 | 174 |
| Elections | 0 | 4 |
| Sessions that failed over | 125 | 1,084 |

A sequencer is replaced after 25 to 65 ms of silence, so even the ordinary pauses are at the limit. Moving the write buffer off the heap would shorten those, but not the ones above: they copy a statement's
own hash table, and large transactions, sorts and temporary tables are alike. So it was not built. **ZGC stays.**

The table suggests a gain from compact headers, but as nodes of one cluster they had none: the event loops took 325 and 335 µs with them, against 313, 328 and 319. Huge pages for the code cache had none either.

## What the compiler costs a cold node

A node needs over 30 s of the optimizing compiler, for 2,900 methods with 1 MB of inlined bytecode. The largest 170 take 57% of that, and register allocation 36%. On one core, the compiler
still had 30% of it after a minute of load.

| Option, on one of three cold one-core nodes | Result |
|---|---|
| An ahead-of-time cache with the profiles of three minutes of the routed on-sale | From second 25 to 65, its event loop took 281 µs a transaction against 319 and 334, and routers gave it 41% of the load. The compiler had used 26 s against 30. |
| `MaxInlineLevel=8`; no loop optimizations | No gain |

The cache is worth about 15% of a node's first minute, during which routers give it little load anyway. JDK 25 stores profiles but no code, and the cache is valid only for one set of jars, so each build would
need a cluster under load for minutes. It was not adopted. A training run with blips, which might make the trap limits unnecessary, was not tried.

## A load after a quiet time

ZGC frees the pages that it has not used for five minutes. The soft limit stayed high and the prefaulter took them for allocated, so the next load touched small pages itself. With a delay of 10 s,
24 s of load after 30 to 40 idle ones took 127,000 and 115,000 page faults. `-XX:-ZUncommit` gave 1,800, but would keep the peak of one large transaction for good. The prefaulter now allocates the freed pages again,
up to the heap's target: 2,500 faults. The CPU time was equal on this VM, whose host had kept the pages.

## What stands in the way

Three one-core nodes of one cluster took 400 transactions a second each, and the options moved to another node for the second run. The figure is the event loop's user time in 40 s.

| Options | Seconds |
|---|---|
| The launcher's | 6.01, 6.56 |
| Compact headers and `UseTransparentHugePages` | 6.26, 5.92 |
| `TypeProfileMajorReceiverPercent=50` | 6.12, 6.51 |

Neither wins twice. The other ideas end on paper:

- **A young generation within the cache.** A node allocates hundreds of MB a second, so one of 2 MiB would need hundreds of collections a second, and each of ZGC's takes tens of milliseconds.
- **Traps after a warm-up with blips.** A node that restarts under load never warms up, and rolling restarts make that the usual case.
- **Only the harmless traps.** The limit covers all reasons, and the only other switch for pruning branches is `-Xcomp`'s. The intrinsics that it disables are about 3% of the samples of the loops and serial threads at full size
  (`checkIndex`, `copyOf`, `countPositives`). The launcher's trick for lambdas would leave their callers interpreted in first-tier code.

So the barriers and the trap limits remain the price of short pauses and a cheap first blip. Options have nothing left; less allocation and fewer objects on the heap reduce both.
