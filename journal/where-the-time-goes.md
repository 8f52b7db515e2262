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

**The last machine was last because of its host.** Applying the others' writes took all that it had left, and the routers rightly gave it nothing. On the large store, compaction wrote 7 KB for each transaction instead of 3.4, three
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

7ace8634, and 350ef080 for the last matrix. [The manual](../docs/performance.md) has the figures. At any time one to three of the five hosts withheld 2 to 5 cores of their node, and which ones changed every few minutes.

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

## Questions for release 0.5.0

At 18,000 transactions a second the median write takes 120 ms on five machines, against 33 when idle. Which waits make up the difference, the routers' and the tunnel's included, and do paced writes, fewer active threads or
another placement remove them? On one machine a packet costs little and no host withholds cores, so this takes five machines for the nodes and eight for the routers and clients. The same machines then show the blips, the
saturated rate and a restart.
