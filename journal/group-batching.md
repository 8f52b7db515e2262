# CPU of the group thread

## Problem

The group thread used 50 to 80% of a core at almost any load. In a profile at 30,000 messages/s, 67% of it was in the kernel and
7% in the protocol core's own methods: it woke for nearly every message and wrote a packet to each peer.

## Options

Five processes on one 8-core machine, group layer only, 15,000 messages/s with a barrier before each, alternating runs. The first
unpaced run overlapped other work and is left out.

| Change, by itself | Group thread, % of a core | p50, ms | p99, ms |
|---|--:|--:|--:|
| None | 55, 54 | 3.3, 3.6 | 10.5, 12.8 |
| One barrier round in flight instead of two | 57, 57, 59 | 3.5, 2.5, 2.9 | 12.7, 11.9, 11.8 |
| Barrier to the fastest quorum, hedged every 5 ms | 48, 56, 52 | 5.3, 2.2, 4.1 | 19.8, 7.9, 16.9 |
| At least 0.5 ms between iterations | 37, 38, 38 | 5.5, 4.6, 5.4 | 14.1, 10.7, 14.3 |
| At least 1 ms between iterations | 31, 28, 29 | 6.8, 6.6, 6.4 | 12.2, 13.9, 12.2 |

The expectation was that self-clocking would be enough. On a fast network it gains nothing: the round trip is CPU time, so
whatever is saved turns into more, smaller rounds. Only a timer helps. It costs 3 ms at the median and nothing at p99.

The interval therefore follows the commit rate: none up to 4,000 entries/s, so that a few sequential clients and read-only loads pay
nothing, and 1 ms from 30,000/s. Between five machines at 30,000/s, with payloads sent from the origin, the thread uses 28 to 37%.

The interval is now also limited by the latency of a broadcast; see [ordinary-pools.md](ordinary-pools.md).

## Route changes under load

On those machines a link misses the 45 ms silence timeout a few times per 20 s run. Tolerating 60 ms of further silence before a
hold-down, together with a longer wait before fetching, removed all hold-downs but gave no better p99 (91, 68 and 46 ms at the worst
member, against 64, 39 and 48). It delayed the handover from a lossy sequencer from 105 and 142 ms to 212 and 243 ms, so it was dropped.

The hedged barrier and the tolerant hold-down are in commit 837ea6f and were removed in 5e7e4f4.

## Backlogs on a saturated machine

With five nodes and the client on one 8-core VM, `faults --rate 2000` built client backlogs of seconds, mostly in a run's first
blip, although commit gaps stayed short. The guess was that pacing should start below 4,000 entries/s when CPU is scarce, and
that relaying was expensive. Both guesses were wrong.

| Threads of all five nodes, in cores | Second before a chain | First second of the chain | During the second chain |
|---|--:|--:|--:|
| Optimizing compiler | 0.9 | 2.3 | mostly below 0.4 |
| Group | 1.4 | 0.7 | 1.3 to 1.7 |
| SQL event loops | 2.1 | 1.5 | 1.9 to 2.3 |
| Idle | 1.4 | 0.4 | 1.4 to 2.2 |

Relaying adds little, so it was left alone. The first blip takes branches that had never run, and the recompilation takes the
spare cores. The client's single thread was also runnable all the time in two samples, so it adds to every figure here.

Each figure below is the p99 in ms of one run's first 3 s blip, aimed at the sequencer. Variants alternated on each VM, and the
VMs differ widely in speed. Several runs had a backlog before the blip.

| Change, by itself | Chain | Flapping node | CPU starvation | Bridge |
|---|---|---|---|---|
| None | 86, 137, 433, 556, 626, 1824, 2168 | 184, 693, 706 | 285, 311, 403 | 186, 964, 1095, 1658, 1689 |
| Interval of 4 times the thread's run queue delay, up to 2 ms | 599, 602, 884, 1973 | 706 | 768 | 338, 382 |
| 8 times, up to 4 ms | 922 | 1067 | 667 | 3096 |
| Four client threads | 1079, 1559, 1813, 2136 | 657 | 201, 324 | 389 |
| Four client threads and the 2 ms pacing | 352, 724, 1085 | 560 | 265 | 303 |
| Scheduler slice of 0.3 ms for the group and log threads | 290, 606, 1320 | 1010, 2154 | 195, 265 | 891, 3252 |
| Nice -10 for these threads | 470, 580, 731 | 318, 1907 | 94, 589 | 993, 5599 |
| Nice 10 for the optimizing compiler | 635, 857, 1232 | 227, 525 | 114, 597 | 164, 331 |

What helped was compiling those branches from the start ([jvm-settings.md](jvm-settings.md)). The next runs have that change,
and 80 client connections per node instead of 64. On each of 11 VMs both variants ran twice, alternately. Semicolons separate VMs.

| Fault | Pacing by rate, first blip | Second blip | Also by run queue delay, first blip | Second blip |
|---|---|---|---|---|
| Chain | 161, 85; 110, 95; 227, 478 | 61 to 214 | 150, 74; 306, 107; 349, 247 | 34 to 228 |
| Flapping node | 1201, 272; 86, 110; 177, 179 | 57 to 189 | 2408, 151; 64, 61; 316, 145 | 41 to 652 |
| CPU starvation | 51, 71; 106, 76 | 24 to 56 | 63, 51; 306, 78 | 29 to 48 |
| Bridge | 37, 87; 202, 156; 311, 343 | 12 to 247 | 102, 38; 284, 116; 124, 144 | 24 to 280 |

The median first blip is 133 ms against 134 ms, and 5 of 44 blips miss 250 ms against 9. The run with 1,201 ms was already 1.4 s
behind before its blip. Pacing by run queue delay gained only with four client threads, which was not repeated after the compiler
change. It is in commit cae5c69 and was removed in 829ee23.

## Packets and wake-ups per round

At 30,000/s the group thread takes 12 to 13 µs per writeset, and its profile is flat: 26% socket calls, 15% TLS, 15% waking other
threads and parking. Most of it is per iteration: paced at 1 ms, it takes 30% of a core at 2,500/s and 37% at 30,000/s.

| Change, by itself; group layer only | Before | After |
|---|--:|--:|
| Light bulk traffic shares the control connection (five members, one run each) | 39.1% of a core, 6,060 packets/s | 37.4%, 4,700 |
| Nine members are paced at 2 ms (30,000/s on 8 cores): p50 in ms | 1,298, 46 | 32, 24 |

The code before the changes in [failure-detection.md](failure-detection.md) had a p50 of 5 s in that nine-member test. The applier's
acknowledgements are now polled, which saves a wake-up per batch when the loop is unpaced; that was not measured alone.

The guess was that a saturated machine would gain from pacing below 4,000/s. It loses. Five nodes and the on-sale shared 8 cores, and
the setting changed every 2 s within one run, six times each:

| Interval, ms | 0 | 0.5 | 1 | 2 | 4 | 0, one barrier round in flight |
|---|--:|--:|--:|--:|--:|--:|
| Entries/s | 3,047 | 2,498 | 2,474 | 2,747 | 2,926 | 2,987 |
| Group thread, % of a core | 17 | 22 | 19 | 16 | 12 | 16 |

The run queue already batches there, and a thread that wakes from a timer probably preempts the others more often.

With five cores per node at about 21,000/s, limited by the client, intervals of 0, 0.7, 1.5 and 3 ms gave the same rate, and the group
thread took 60, 30, 24 and 18% of a core. The interval stays, since a commit passes through the loop about five times.

## Wake-ups that preempt

On a saturated node, each packet and each task woke the group thread, which displaced an event loop to handle one or two messages. A timer cannot tell whether a core is free, but the kernel can:
under `SCHED_BATCH` a thread takes an idle core at once, and otherwise waits for the end of the running thread's slice.

The setting changed every 2.2 s within one closed-loop run through routers, four times each. The cost is that of all nodes' group threads and log writers, in µs a transaction.

| Group thread and log writer | Three nodes of 1 core: transactions/s | Cost | Five of 2 cores | Cost | Five of 4 cores, limited by the clients | Cost |
|---|--:|--:|--:|--:|--:|--:|
| Unchanged | 4,764 | 146 | 15,982 | 85 | 17,008 | 162 |
| `SCHED_BATCH` | 5,876 | 77 | 16,179 | 63 | 16,892 | 139 |
| The same for the group thread alone | 5,724 | 88 | | | | |
| Paced at 1.5 ms | 5,558 | 68 | | | | |
| Both | | | 15,275 | 58 | | |
| Nice -10 | | | 15,212 | 81 | 16,600 (three times) | 249 |
| `SCHED_BATCH` and nice -10 | | | 15,887 | 64 | 16,167 | 243 |

`SCHED_BATCH` gains most where the rate is too low for much pacing. With two cores, the 22 µs are 3% of a transaction, and the gain in throughput is within the noise of 5%.
It applies whenever the loop is paced, so a low load and a handover are unchanged. The delay between the nodes was that of loopback.

The guess that these threads need precedence, since they wait for a core twice as long as they run, was wrong: with it they iterate more often. `SCHED_BATCH` for the event loops
gained nothing. One event loop instead of two on two cores reached 10,219 transactions a second, against 15,454 in the preceding run.

What is left is about 60 µs for an iteration and 8 µs for a transaction on each of three nodes. Its profile is flat: socket calls 20%, TLS 15%, and no part of the protocol above 6%. So the messages were not changed.

## Precedence and pacing at 2 ms between zones

The commit "Switch the group's scheduling, pacing and compression by the clock", which the next one removes, changed the variant every 2 s on all nodes. Waits are means in ms, weighted by each node's commits.
*Order* lasts from a writeset's broadcast to its delivery; its floor is 3 ms and an fsync, and a round's is 2.

Five nodes of 4 cores on one quiet machine, saturated by direct connections, in three runs:

| Group thread and log writer | Transactions/s | Round | Order | Their cores |
|---|--:|--:|--:|--:|
| `SCHED_BATCH` | 19,835 / 21,076 / 22,744 | 5.6 / 5.1 / 4.8 | 15.0 / 12.6 / 11.4 | 0.35 |
| The same with twice the interval | 20,551 / 21,535 / 22,451 | 6.4 / 5.8 / 6.0 | 15.8 / 13.1 / 13.6 | 0.30 |
| Only the log writer preempts, with a slice of 0.2 ms | 19,064 / 20,593 / 22,832 | 5.8 / 5.3 / 4.9 | 13.3 / 11.4 / 11.0 | 0.38 |
| Both preempt, with short slices | 19,869 / 20,895 / 23,448 | 5.2 / 4.8 / 4.6 | 11.7 / 10.4 / 9.6 | 0.42 |
| That with half the interval | 19,196 / 21,212 / 22,239 | 4.9 / 3.9 / 4.0 | 11.5 / 8.1 / 8.1 | 0.52 |
| That with nice -10 instead | 18,489 / 21,411 / 22,768 | 4.5 / 4.1 / 4.1 | 9.5 / 7.9 / 7.7 | 0.50 |

Five 8-core machines, three of them with 0.8 to 2 cores stolen, through routers at 18,000/s; one run with 7 to 9 slices each:

| | Queue | Round | Order | Waiting for a core | Machine's cores | Packets/s |
|---|--:|--:|--:|--:|--:|--:|
| `SCHED_BATCH` | 0.7 | 4.4 | 8.6 | 0.33 | 4.36 | 46,400 |
| The same with twice the interval | 1.4 | 5.1 | 10.9 | 0.26 | 4.30 | 42,100 |
| Preempting | 0.8 | 4.8 | 10.8 | 0.31 | 4.31 | 44,100 |
| **Preempting, nice -10** | 0.7 | 4.3 | 8.5 | 0.20 | 4.37 | 47,200 |
| That with half the interval | 0.4 | 4.1 | 7.7 | 0.24 | 4.43 | 52,500 |
| That with twice the interval | 1.4 | 5.0 | 10.0 | 0.16 | 4.24 | 43,300 |
| That with short slices instead | 0.7 | 4.4 | 8.1 | 0.15 | 4.40 | 46,500 |

One slice on a slow sequencer moves a row's order by 2 ms, as in the third, and the clients' latencies did not differ beyond their noise.

The earlier finding that precedence is useless came from nice -10 under `SCHED_BATCH`, or with too little pacing to bound the iterations. A node of four cores or more now runs both threads at nice -10 and lets them preempt.
That gains a third of the order at saturation, and nothing measurable below it. The saturated figure includes short slices, which were left out since they need a raw system call and gained little on separate machines.
Smaller nodes keep `SCHED_BATCH`: with 1.3 cores a node and no pacing, one slice with precedence had 416 transactions a second against 820 to 1,090. Raising the other threads' nice value would need no privilege, but
would put the whole node behind other processes, and the unit already grants the limit. The interval stays: halving it buys 1.1 ms for 0.07 cores.

### What stands in the way

| Limit | Measurement |
|---|---|
| A round is 2.1 times its floor below saturation, and the order about 2.2 times | Each of its 3 and 5 passes through a group thread waits for half an interval and an iteration of 0.3 to 0.45 ms. Without a queue for cores, a round still takes 4.1 ms at half the interval. |
| A host that withholds a core stalls whatever runs on it, at any priority | With only one steady host in the quorum, a round took 20 to 30 ms. |
| A catch-up still loads its sources' group threads | In the second after an 8 s gap at 24,000/s, the three followers started 235 to 310 rounds instead of 490 to 620, and commits fell by a tenth. Replies are [now limited](catch-up-at-the-source.md) for each iteration. |
| The thread's profile is flat | Writes 29%, reads 30%, the protocol 20%, the repair's datagrams 6%. |
| The log is 0.1 cores | `O_DIRECT` took 121 to 126 µs of CPU for a synced 64 KiB against 155 to 174, with as many sleeps, and was not adopted. Filling segments was 0.6% of the group's samples once the log recycles them. |
