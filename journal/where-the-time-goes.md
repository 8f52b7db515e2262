# Where the time goes at full size

## Question

One 32-core machine gives each node two cores, no delay and one disk. It cannot show whether five 8-core machines hold 30,000 write transactions and 200,000 reads a second,
on 20 GB, with a zone down and through blips, or what they wait for if they do not. That takes five machines for the nodes, and six for 15,000 connections and their routers.

## Method

Eleven 8-vCPU AMD EPYC VMs on shared hosts, taken as they came, at least 2 ms apart over a user-space tunnel. Each node was held to 8 GiB with its page cache. `scripts/multi-host` ran the on-sale through routers, with default
safety settings and every answer checked, and `scripts/measure-machine` read the kernel's counters and the [stage timers](../docs/replication.md#stage-timers). Each figure is one run.

**The size is below the target's.** The machines have 24 GB of disk, so the long run started from 10 GB of history and 22 million seats instead of 20 GB.

## The limit

These floors are estimates, from [the roofline](capacity-roofline.md).

| Bound | Count | Limit |
|---|---|--:|
| CPU | Of 40 cores the hosts withheld about 6, and the tunnel and the kernel took 6. A transaction costs each of five nodes 35 µs to order, apply and store, and one of them 5 µs for each of its 13 statements: 240 µs. | 117,000/s |
| The serial stage | 10 µs | 100,000/s |
| A read | One round trip to the node, and one round | 4 ms |
| A write transaction | 6.3 round trips to the node, a barrier, and 2.4 ordered entries of 3 ms | 22 ms |

Ten minutes of peak load are 18 million transactions, which could thus take 180 s.

## At 4b8e526b

| Run | Result | Against the limit |
|---|---|--:|
| Closed loop on a small store, 40 s and 72 s | 24,000 and 28,600/s | 3.5 to 4.2 times the time |
| Closed loop on the large store | 27,300/s in the first minute, and 21,000/s in minutes 3 to 6. From 390 s on, 1.6 million requests got error 1114, with 9 GB of disk reserved for compaction. | 4.8 |
| Open loop at 18,000/s, between blips | Write p50 85 ms, read p50 19 ms | 4 to 5 |
| Open loop at 500/s, for 2 s | Write p50 30 ms and p99 60; read p50 6 ms and p99 15 | 1.4 |

The phases of a request in the first closed loop, in ms. With five machines, the one at 90% is the last.

| Phase | Floor | Median machine's mean | Fourth | Last |
|---|--:|--:|--:|--:|
| Barrier: waiting for a round | 0 | 3.8 | 3.8 | 34 |
| Barrier: the round | 2 | 7.1 | 7.6 | 29 |
| Barrier: learning the commit position | 0 | 0.8 | 1.1 | 58 |
| Barrier: apply | 0.1 | 5.4 | 5.6 | 58 |
| Until the event loop continues | 0 | 6.4 | 6.4 | 6.9 |
| Ordering a writeset | 3 | 13.7 | 13.8 | 43 |
| Router, tunnel and the event loop's unread input, by difference | 2 | 28 | | |
| A read at its client: p50; p99 | 4 | 53; 146 | | 58; 184 |
| A write transaction at its client: p50; p99 | 22 | 219; 433 | | 247; 790 |

| Cores of 8 | The four that served | The last machine | Large store, the three fastest |
|---|--:|--:|--:|
| Computing: event loops | 1.93 | 0.18 | 1.87 |
| Computing: workers, for the 4% of statements that miss the caches | 0.33 | 0.02 | 0.62 |
| Computing: apply and locks | 0.60 | 0.57 | 0.43 |
| Computing: drain, cache and compaction | 0.59 | 0.67 | 0.62 |
| Computing: group, log, collector and compiler | 0.58 | 0.40 | 0.49 |
| Sending: the tunnel and interrupts, by difference | 1.2 | 0.4 | 1.5 |
| Idle with disk I/O outstanding | 0.06 | 0.09 | 0.16 |
| Withheld by the host | 0.5 | 4.8 | 0.3 |
| **Idle** | **1.9** | 0.9 | **1.8** |
| Threads that waited for a core meanwhile | 4.3 | 3.1 | 6.0 |

**The machines mostly waited, for their own cores.** Two were idle while four threads were runnable: the guest kernel packs woken threads onto busy cores, so each handoff takes milliseconds. Pinning each event loop to a core, in alternating
slices of 6 s, gave 1.19, 0.98, 1.04, 1.11, 1.18 and 1.26 times the rate. A higher priority for the group and log threads, with a lower one for drain and compaction, gave 1.11, 0.91 and 0.99.

**Each cell ranks the machines by itself. The slowest was last because of its host.** Applying the others' writes took all that it had left, and the routers rightly gave it nothing. On the large store, compaction wrote 7 KB for each transaction instead of 3.4, three
stores throttled their writes, and deliveries waited there for 33 to 153 ms instead of 2. The routers moved 1,000 sessions a second throughout, and a healthy node's share swung by a factor of 2.5 within a minute.

| Blip of 8 s at 18,000/s | Blip p99 | First second's p99 | Slowest |
|---|--:|--:|--:|
| The sequencer pauses | 373 | 432 | 901 |
| A member pauses | 197 | 189 | 424 |
| The sequencer is isolated | 170 | 211 | 387 |
| A member is isolated | 189 | 186 | 459 |
| The sequencer's one-node zone is isolated | 222 | 272 | 672 |
| A two-node zone is isolated | 3,588 | 1,016 | 4,260 |

Most of a blip's p99 is the ordinary latency under load. The two-node zone had two of the three healthy hosts. The rest committed 13,000 a second, with 2.2 cores of the healthy node idle, since every round needed both starved ones.
A returning node served again after about 2.5 s, and had its share 4 to 6 s later.

## On one machine, before these runs

Three alternating runs on loopback, with two cores a node. The host withheld much CPU in five of the six blip runs, so those show no gain or loss.

| | 6f7dd3b3 | 4b8e526b |
|---|--:|--:|
| Closed loop, transactions/s | 10,894; 13,699; 15,083 | 13,420; 18,177; 16,681 |
| Blip p99 at 8,000/s, sequencer paused for 3 s, ms | 3,158; 1,136; 609 | 3,852; 295; 238 |
| The same with its zone isolated | 651; 389; 237 | 2,470; 379; 488 |

## Questions for the second run

Do the changes that this table chose gain on separate machines, where the scheduler and the hosts cause the waits? And does read capacity grow with each replica, up to a million reads a second? Twenty replicas of 8 cores do not fit one machine.

## Second run

Another set of machines, with builds between the changes. The hosts' speed changed more between two runs than the builds differ, so variants took turns within one run.

| Closed loop | Transactions/s | Cores that the hosts withheld, of 40 |
|---|--:|--:|
| 4b8e526b | 30,100 | 3.1 |
| "Answer a plain BEGIN in the router" | 31,400 | 5.8 |

| Twelve alternations of 3 s at saturation | Rate against one pinned loop a core |
|---|--:|
| The same again, as a control | 1.01 (0.96 to 1.07) |
| Loops not pinned | 0.93 (0.86 to 0.99) |
| Loops pinned in pairs, to keep their code warm | 0.94 (0.85 to 1.03) |
| A busy loop of idle priority on every core | 0.84 (0.74 to 0.94) |

The guess behind the last row was that a halted virtual core is slow to wake. Instead the hosts withheld 3.1 cores where they had withheld 1.7. So **the idle cores are not free capacity**: the hosts are oversubscribed, and a
core that one machine spins on is taken from the work. The first attempt at the other rows addressed a process that had ended, and so measured only the noise, about 5%.

Blips of 8 s at 24,000/s, with the second of those builds, had a p99 of 510 and 453 ms for a pause of the sequencer and of a member, 1,098 and 319 for their isolation, 2,949 for a two-node zone and 189 for the other.
A returning node served again after 4 to 4.5 s.

[Twenty replicas](replicas.md) lowered the capacity.

## Question for the third run

With all of these changes, how does the rate on five machines compare with release 0.3.0 in alternating runs, and what do blips cost at 24,000 a second?

## Third run

A slower set of machines, ten of them for clients, in a closed loop with 40 s of warm-up and 25 s measured. No request failed, and every answer was checked. **One client in each run, and three in the first of 486a9536, had not connected by the start**,
so the runs had 13,500 or 10,500 connections instead of 15,000.

| Alternating | 6f7dd3b3 | 486a9536 | Limit |
|---|--:|--:|--:|
| Transactions/s | 13,223; 15,899; 16,503 | 23,299; 23,887; 22,217 | 100,000 |
| The nodes' CPU time for each, µs | 1,377; 1,124; 1,192 | 764; 818; 846 | 240 |
| Write p50, median client, ms | 468; 413; 391 | 169; 198; 216 | 22 |
| Write p99, worst client | 1,142; 1,055; 968 | 461; 456; 664 | |
| Read p50; p99, second runs | 61; 180 | 47; 140 | 4 |
| Cores that the hosts withheld, of 40 | 9.4; 8.7; 6.2 | 8.3; 7.2; 8.5 | |

| Second run of 486a9536 | Best machine | Median | Last |
|---|--:|--:|--:|
| Barrier: queue, round and commit position, ms | 10.6 | 12.3 | 18.9 |
| Barrier: apply | 4.6 | 8.6 | 18.2 |
| Until the event loop continues | 4.7 | 4.9 | 5.5 |
| Ordering a writeset | 12.3 | 15.7 | 21.4 |
| Cores computing in the node | 4.6 | 4.2 | 3.0 |
| Cores withheld | 0.2 | 0.9 | 3.1 |
| Cores idle | 1.6 | 1.4 | 1.1 |
| Threads waiting for a core | 3.5 | 4.0 | 5.1 |

That is 1.46 times the release, and 4.3 times the limit's time. An open loop at 24,000/s was above what these machines held. It committed 15,000 to 21,000 a second through four blips and ended 27 s behind, so it measured no blip.

On one machine whose host withheld much CPU in five of six alternating runs, the rates were 5,584, 2,151 and 7,842 against 11,827, 12,654 and 9,519. The release lost more to the host, so that ratio overstates the gain.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Of 8 cores a node computes on about 4 | The hosts withhold 1 to 2, the tunnel and the kernel take 1.3, and 1.5 are idle between handoffs. Spinning lost 16%. |
| Statements | The event loops take 265 to 380 µs for a transaction against a floor of 65, and [no part exceeds a fifth](query-batches.md). |
| Every node orders, applies and stores every write | 1.3 cores at 23,000/s, which is all that a starved host has left. Locks are [46% of apply](native-write-buffers.md). |
| No slack for a two-node zone | Three nodes committed 13,000 and 21,000 a second, so such a blip leaves seconds of backlog. |

## Question for the fourth run

The only ten-minute run ended in error 1114, and the store has changed since. Do five 8-core machines, each held to 8 GiB, now hold their rate for ten minutes on as much history as their disks take? One machine cannot
give five nodes 8 cores and a disk each.

## Fourth run

9d83506d, in a closed loop for ten minutes after 45 s of warm-up, from 3 GB of history and 28 million seats to 12 GB on disk. The hosts withheld 0.35 of 40 cores. It committed **27,580 transactions and 184,000 reads a second**,
with no failed request and every answer checked. The write p50 was 189 ms, and the worst client's p99 437 ms.

| Seconds | 45 to 205 | 205 to 405 | 405 to 645 |
|---|--:|--:|--:|
| Transactions/s | 30,400 | 28,200 | 25,000 |

| Cores of 8, on the three fastest machines | |
|---|--:|
| Event loops | 2.25 |
| Workers, for statements that miss the caches | 0.72 |
| Apply and its write thread | 0.62 |
| Drain, cache and compaction | 0.56 |
| Group and log | 0.41 |
| Collector | 0.19 |
| The tunnel and interrupts, by difference | 1.9 |
| Idle | 1.2 |

The machine with the slowest processor fell behind in compaction, and served almost nothing for two minutes. Routers made 300 failover moves a second without a fault.

The cold cluster had nine elections in the first 25 s of loading its history at 90 MB/s, and one in the ten minutes. On one machine such a load had one election in five runs, too few to find the cause.
**Question for three such machines and a client:** what stalls a cold sequencer's group thread for 100 to 300 ms?

They showed [heap growth](cold-nodes.md).

## Question for the last run

What are the release's figures on five machines: its capacity in three runs, directly and with a zone down, and the blip p99 of every fault that leaves a quorum? One machine gives five nodes only half of their cores.

## Last run

7ace8634, and 350ef080 for the last matrix. The figures follow [below](#the-figures-of-release-040). At any time one to three of the five hosts withheld 2 to 5 cores of their node, and which ones changed every few minutes.

| Second closed loop, 28,344/s | Floor | The four that served | The starved one |
|---|--:|--:|--:|
| Barrier: queue, round and commit position, ms | 2 | 8.4 to 10.2 | 600 |
| Barrier: apply | 0.1 | 5.1 to 8.4 | 12,500 |
| Until the event loop continues | 0 | 3.6 to 4.9 | |
| Cores computing in the node | | 3.9 to 4.4 | 2.3 |
| Cores withheld | | 0.1 to 1.0 | 4.6 |
| Cores idle | | 1.6 to 1.8 | 0.9 |
| The nodes' CPU time for a transaction, µs | 240 | 674 over all five | |

So four nodes committed 28,000 to 30,400 a second, where five had committed as many in the fourth run on other processors. That is 3.3 times the limit's time. The obstacles above stand.

- **The first matrix was a mistake of sizing.** 20,000/s was two thirds of the capacity ten minutes earlier, but an open loop never recovers from a client whose own host withholds five cores, and one client is a tenth of all requests.
- At 12,000/s the median write took 112 ms, against a floor of 22. A blip's p99 is mostly that latency with one more node missing: a quorum of three must then include a starved node. Star and chain, which force traffic through one node, were worst.
- Five blips at 12,000/s a quarter of an hour earlier, with 5 withheld cores instead of 9, had a p99 of 303 and 297 ms for the pauses, 221 and 190 for the hosts' isolation, and 268 for the sequencer's zone.
- The direct run's verification reported different seat checksums on eight of ten clients. Its snapshots raced with abandoned commits that a starved node still delivered. That was reproduced on one machine, where the quiet nodes were equal; these nodes' data was gone by then.

## The figures of release 0.4.0

### Capacity

| Closed loop, after 45 s of warm-up | Transactions/s | Write p50; p99 of the worst client, ms | The nodes' CPU for each, µs | Cores that the hosts withheld, of 40 |
|---|--:|--:|--:|--:|
| Routers, 25 s, first run | 30,400 | 185; 468 | 637 | 5.5 |
| Second run | 28,344 | 207; 421 | 674 | 6.4 |
| Third run | 26,904 | 180; 858 | 714 | 7.1 |
| Routers, with a two-node zone down | 15,313 | 327; 901 | 658 | 6.7 of 24 |
| Direct connections, evenly spread over the nodes | 9,867 | 617; 1,865 | 1,276 | 9.0 |
| Routers, ten minutes, other machines | 27,580 | 189; 437 | 822 | 0.4 |

The long run began with 3 GB of history and ended with 12 GB on disk, which is what those machines hold. Its rate fell from 30,400 to 25,000 as compaction set in. Larger stores are unmeasured.

### Blips

Through routers at 12,000 transactions a second, 30 blips followed each other for ten minutes, with no view change and no full copy. **The median blip p99 was 317 ms, and only six met the target of 250.**
The slowest request took 4.1 s. The hosts withheld 9.3 of 40 cores, and over half of one node's, so four nodes carried the load before any fault.

| Fault of 8 s; ms | Aimed at the sequencer: blip p99 | First second's p99 | At a member: blip p99 | First second's p99 |
|---|--:|--:|--:|--:|
| Pause | 655 | 729 | 317 | 245 |
| Isolation from peers and clients | 360 | 487 | 332 | 218 |
| Isolation of its zone | 393 | 365 | 203 | 184 |
| CPU starvation | 369 | 668 | 317 | 479 |
| Isolation from peers | 831 | 823 | 553 | 623 |
| Outbound cut | 377 | 397 | 401 | 274 |
| Inbound cut | 492 | 375 | 225 | 210 |
| One-way cut of a link | 239 | 239 | 254 | 182 |
| Star | 249 | 187 | 2,392 | 1,327 |
| Chain | 1,294 | 1,507 | 852 | 795 |
| Bridge | 239 | 248 | 422 | 240 |
| Lossy links | 289 | 215 | 301 | 569 |
| Lossy node | 262 | 214 | 194 | 224 |
| Flapping links | 315 | 234 | 272 | 350 |
| Flapping node | 289 | 346 | 281 | 449 |

Two other runs on those machines did worse, because slow hosts left no slack:

- **At 20,000/s,** client machines that lost up to 5.7 of their 8 cores fell up to a minute behind, and the nodes were saturated in the second half. The blip p99 was 0.4 to 63 s, with no failed request.
  Without the client that was behind before any fault, the first 14 blips had 326 to 1,966 ms, with a median of 395.
- **With direct connections at 12,000/s** through two pauses, the clients of a starved node fell 33 s behind, and 266,393 requests were still unanswered at the end. The write p99 was 21 s.
  Eight of ten clients also reported different checksums of the nodes. A [race in the benchmark's verification](bugs/on-sale-compares-snapshots-of-different-instants.md), since fixed, reproduces that, but that run's data was not checked again. Routers move the sessions off such a node.

## Questions for release 0.5.0

At 18,000 transactions a second the median write takes 120 ms on five machines, against 33 when idle. Which waits make up the difference, the routers' and the tunnel's included, and do paced writes, fewer active threads or
another placement remove them? On one machine a packet costs little and no host withholds cores, so this takes five machines for the nodes and eight for the routers and clients. The same machines then show the blips, the
saturated rate and a restart.

The last questions were how the changes together compare with 5dee1c59. Two sets of 13 machines ran the two builds in opposite order, so that each build ran four times within half an hour.

## Release 0.5.0

The speed changes of b9d42564, as A1, A3, B2 and B4, against 5dee1c59. Each run is a new cluster, ten blips of 8 s at 18,000/s, and 30 s in a closed loop. Every answer was checked, and no request failed.
[The manual](../docs/performance.md#five-machines) has each blip of the new build.

| | A1, new | A2, old | A3, new | A4, old | B1, old | B2, new | B3, old | B4, new | Target |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cores withheld from a node during the blips, mean | 0.56 | 1.01 | 1.15 | 1.43 | 0.62 | 1.37 | 1.72 | 0.81 | |
| Median [probe](pacing-of-event-loops.md#method), ms | 4.4 | 4.3 | 5.0 | 5.7 | 4.2 | 6.4 | 5.5 | 5.1 | |
| Write p50, ms | 76 | 120 | 137 | 181 | 100 | 158 | 236 | 121 | 45 |
| Blip p99 of one node or of links: median | 174 | 370 | 463 | 490 | 201 | 328 | 711 | 377 | 150 |
| The worst | 428 | 457 | 1,409 | 700 | 313 | 414 | 2,753 | 1,032 | 150 |
| Blip p99 of a two-node zone | 991 | 520; 705 | 684 | 4,751; 3,129 | 385 | 934 | 1,876; 594 | 356; 463 | 250 |
| Cores withheld at saturation | 1.13 | 0.59 | 1.10 | 1.45 | 1.62 | 1.37 | 1.03 | 0.64 | |
| Saturated, transactions/s | 31,857 | 28,527 | 31,507 | 23,309 | 22,508 | 30,349 | 23,815 | 31,263 | 45,000 |
| The nodes' CPU for each, µs | 706 | 740 | 715 | 802 | 827 | 720 | 815 | 754 | 240 |
| Failover moves a second | 11.3 | 12.8 | 4.2 | 71.8 | 66.4 | 1.7 | 25.1 | 3.7 | 5 |

**The capacity rose by a third, and no gain in the write p50 or the typical blip is shown.** Both follow the withheld cores in either build. The new build's worst blip of a zone was 1 s against 4.8, but it also met better hosts.
The old build saturated at 31,300 on the machines of an earlier day, so only figures of one series can be compared.

An earlier run of most of these changes had blip p99s of 0.3 to 10.6 s, because one client's host withheld 3.8 cores and it fell 11 s behind. Its median client had 120 to 305 ms. One node's fault injector had not started, so the run is left out.

Afterwards d7b1b6b6 ran once on each set at 30,000/s, through a restart, and without a zone; the manual has those figures. The hosts were at their worst, and 30,000/s was above what either set held.
The restarts reached 18,000/s after 16 and 17 s, against [24 to 37 s](restart-under-load.md) in a closed loop on other machines. Both kept the page cache, so neither replaces the 39 s after a power loss.
In one of them 702 requests failed, and all that were printed had the 1213 for two crashed nodes. Probably the nodes were killed far enough apart for a request to visit two.

On one machine, three alternating runs of 5dee1c59 and b9d42564 showed no cost to small pools or the idle latency. With nodes 2 ms apart, the medians of four patterns of a hot event changed by 0 to +5%.

| A3, saturated: 3.2 times the limit's time | Floor | Best machine | Median | Last |
|---|--:|--:|--:|--:|
| Barrier: queue, round and commit position, ms | 2 | 10.9 | 12.8 | 17.1 |
| Barrier: apply | 0.1 | 4.2 | 6.9 | 36.3 |
| Ordering a writeset | 3 | 15.3 | 18.9 | 27.7 |
| Until the event loop continues | 0 | 1.7 | 1.8 | 2.4 |
| Cores of the event loops | | 2.9 | 2.6 | 1.1 |
| Cores for apply and the store | | 1.2 | 1.4 | 2.0 |
| Cores idle | | 0.8 | 1.1 | 1.2 |
| Cores withheld | | 0.2 | 0.9 | 2.1 |

The last machine was last because of its slower processor and its host. Applying and storing the others' writes took two of its cores.

### Each change's own gain

| Change | Gain, with its standard error |
|---|---|
| [A monitor for each transaction's locks](blocked-event-loops.md) | 6.1% (1.4) at saturation; 7.6% (3.0) with three nodes |
| [Cores for the serial threads](thread-placement.md#the-serial-threads) | 6.5% (1.4) at saturation; none with three nodes |
| [Paced routers](pacing-of-event-loops.md) | 2.6% (0.9) at saturation |
| [Deferred compaction and drains](background-work-during-blips.md) | 11% more capacity during a blip |
| [Fewer failovers](needless-failovers.md) | 0 moves against 1,524 in 75 s, side by side |
| [A restart](restart-under-load.md) | About 50% more commits in the first 25 s |
| [Catch-up](catch-up-at-the-source.md), [resignations](resignations.md), [the return of sessions](zone-loss.md) | Shown in models only |

The first three multiply to 16%. The rest of the 33% is not attributed, and the four runs of the old build alone differ by 27%.

### What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| A write p50 of 45 ms, and a blip p99 of 150 | The network and the hosts | A write waits for 10.5 round trips, and [none can go](blocked-event-loops.md#the-rounds-of-the-on-sale). A bare one has a median of 4.2 to 6.4 ms under this load, so they alone take 44 to 67 ms. |
| The p99 of all clients | Starved client machines | One client is an eighth of all writes. In 13 of the 40 blips the worst client's p99 was over twice the median client's. |
| 250 ms for a two-node zone | A quorum of three out of three | [Its p99 follows the withheld cores](background-work-during-blips.md#result): 228 to 360 ms below 0.6 of them, and over 2.6 s at 1.8. |
| 45,000/s, and any slack at 30,000 | CPU | The best machine had 0.8 idle cores. Every node spends 1.4 on applying and storing, and the tunnel takes about as much. |
| 15 s after a restart | Replay and compilation | [They end](restart-under-load.md#what-stands-in-the-way) after 10 to 14 s and about 25 s of compiler time. |
