# The on-sale on separate machines

## Problem

Five 8-core machines should hold 30,000 write transactions and 200,000 reads a second with a p99 of 50 ms. **On the machines that
were available they do not.** They saturate at 18,400 to 23,500 transactions a second, hold 10,000 for ten minutes with a p99 of
83 ms, and stay within 50 ms up to between 6,000 and 7,500.

## Method

The machines are Firecracker VMs on shared hosts: 8 virtual AMD EPYC cores, 32 GB of memory, 24 GB of disk, and a user-space network
tunnel with a round trip of 2 ms. Groups A and B have five machines and group C has nine. Group D is five of C's, chosen for low
steal time. The three zones are labels and add no delay. All settings are defaults except `log_retention = "2GiB"`.

The tunnel cannot carry the client traffic, so each machine also runs the `bench` workload against its own node and its own database.
Hence **the client and the tunnel take the node's cores, and no transactions conflict across nodes**. A small driver around the `bench`
classes, which is not in the repository, aligns the clients' start, injects the faults and merges the histograms.

Rates are write transactions a second over all nodes, with 20 reads for every 3. Latencies are those of writes, in ms, from scheduled
arrival; a read takes about 40% as long unless requests queue. Unless stated otherwise, a client has 1,024 connections and two threads, and the history is
0.1 GB. Each figure is one run. Every run below was verified, and none had a wrong answer, a failed request or a full copy.

## Maximum throughput

Closed loop, 20 to 75 s.

| Group, commit | Transactions/s | Reads/s | p99 | Slowest and fastest node |
|---|--:|--:|--:|--:|
| A, `6f20ab2` | 22,700 | 151,000 | 117 to 189 by node | 3,490; 5,830 |
| B, `1a7bea0` | 20,900 / 23,400 / 22,100 | 139,000 / 156,000 / 147,000 | 221 / 161 / 196 | 2,370; 5,840 |
| B, `ea4984e` | 23,500 | 157,000 | 167 | 2,840; 6,400 |
| D, `1a7bea0` | 22,600 | 151,000 | 179 | 2,920; 6,170 |

With `memory = "8GiB"`, group A at `ea4984e` averaged 18,400 over 210 s, and no process exceeded 4.1 GB resident. There was no run of
equal length with the default, so the cost of the smaller setting is unknown.

With 256, 512, 1,024 and 3,072 connections a node, group A reached 13,300, 18,300, 23,100 and 21,300. A read occupies its connection for a
barrier, so a small pool binds first. Without reads it reached 39,000. These short runs predate the aligned start and may be somewhat high.

## Capacity

Open loop with equal shares, 20 to 90 s. The slowest machine sets the result.

| Group, commit | Rate | p99 of each node |
|---|--:|---|
| B, `ea4984e` | 6,000 | 16, 17, 45, 19, 20; merged 32 |
| | 7,500 | 22, 29, 86, 27, 31; merged 50 |
| | 7,500 | 27, 26, 85, 35, 33; merged 59 |
| | 10,000 | 25, 32, 154, 51, 40; merged 101 |
| | 15,000 | 164, 56, 1,675, 130, 52; merged 1,595 |
| A, `1a7bea0`, just after loading 10 GB | 10,000 | 38, 153, 31, 47, 72 |
| | 12,500 | 64, 148, 78, 4,706 (2.5 cores stolen), 108 |
| | 15,000 | 228, 527, 50, 220, 184 |
| D, `1a7bea0` | 15,000 | 66, 774, 23, 65, 77 |
| | 20,000 | 111, 4,116, 28, 36, 436 |

To see what a good machine does at peak, D's fastest node got its full share, 6,000 transactions and 40,000 reads a second, while the
others committed the remaining 24,000 without reads. It kept up for 60 s with 3.6 cores and 3.6 GB resident, but without headroom. The
median second had a p99 of 75 ms. One compaction took 1.8 cores for 4 s, and the resulting backlog raised the run's p99 to 722 ms.
Ten minutes later, on a newly started cluster at `ea4984e`, the same machine served only 5,180 of the 6,000. The runs do not separate the host's load,
the process's age and that commit's compiler options.

## Ten minutes

Group A, `1a7bea0`, 10 GB of history, which is what fits: 10,001 transactions and 66,662 reads a second, **p99 83 ms**, maximum 377 ms,
no view change. The slowest second of any node had 87% of its rate, and latency had no trend. The largest process, sized for 32 GB,
had 8.3 GB resident at the end and 9.9 GB seven minutes later. The columns after the first give the median of the per-second p99.

| Node | p99 | No background work | Flush | Compaction | Steal below 0.1 cores | Steal above 0.5 |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 45 | 30 | 33 | 43 | 31 | 44 |
| 2 | 124 | 61 | 68 | 90 | 75 | 79 |
| 3 | 59 | 36 | 40 | 53 | 25 | 52 |
| 4 | 63 | 33 | 37 | 49 | 30 | 55 |
| 5 | 74 | 45 | 50 | 66 | 66 | 62 |

Throughput has no periodic dip at this rate. Latency has one: compaction runs 30% of the time and raises the p99 by almost half.

## Blips

Each fault lasts 8 s, and one starts every 30 s. A pause is `SIGSTOP`; an isolation drops the peer port in both directions with nftables.
The rate is **10,000 transactions a second, a third of peak**. The blip p99 merges the other four nodes over the blip and 10 s after it. The last two
columns run from the end of the blip until the affected node answers a read, and until its client has no queued request. No blip changed the view.

| Group, commit | Fault | Blip p99 | Maximum | Longest commit gap | Fresh read, s | Backlog drained, s |
|---|---|---|--:|--:|--:|--:|
| B, `ea4984e` | Sequencer paused | 108, 113, 92, 73, 123 | 246 | 156 | 0.9 to 1.0 | 5.3 to 6.5 |
| | Sequencer isolated | 81, 120, **293**, 104, 78 | 582 | **301** | 1.1 to 1.5 | 8.9 to 17.2 |
| A, `1a7bea0`, 10 GB | Sequencer paused | 71, 102, 80 | 217 | 139 | 0.8 to 1.0 | 5.9 to 8.2 |
| | Sequencer isolated | 56, 74, 106 | 239 | 126 | 0.8 to 1.6 | 7.8 to 10.9 |
| | Member paused | 98, 140, 62 | 371 | 122 | 1.1 to 1.2 | 8.0 to 13.8 |
| | Member isolated | 147, 68, 68 | 278 | 127 | 1.0 to 1.1 | 6.9 to 10.2 |

The p99 over all clients is 8.4 to 9.4 s, because those of the affected node wait for it.

Two series were much worse:

- In an earlier series of eight on group B, one node fell up to 22 s behind its client without being the target of a fault. A sample during that
  time showed about 40% steal. Four blips had a p99 of 3 to 20 s on that node alone, against 26 to 232 ms on the other three. The other four had 82 to 176 ms.
- At 30,000 transactions a second on group D, with reads only on the target, the machines were saturated. A paused sequencer gave a blip p99 of 253 ms,
  a commit gap of 171 ms and a fresh read after 2.4 s. An isolated one, with every client already queueing, gave 1,414 ms, 398 ms and 2.6 s.
  The target missed about 190,000 writesets each time, and had no spare capacity to drain its client's backlog.

## A two-node zone down

Group D, `ea4984e`, with two nodes killed, one of them its slowest. The other three saturate at 17,000 and 16,800 transactions a second, against 22,600 for
all five. In an open loop, 10,000 a second had a p99 of 66 ms. A run at 6,000 had 156 ms, with three sequencer handovers that no injected fault caused.

## Nine machines

Group C, `1a7bea0`, closed loop, against group B.

| Load | Nine | Five | Ratio of the means | Target |
|---|--:|--:|--:|--:|
| On-sale, transactions/s | 26,800 / 29,900 / 27,900 | 20,900 / 23,400 / 22,100 | 1.27 | 0.9 |
| Only reads, 1,536 connections | 813,000 / 824,000 | 492,000 / 521,000 | 1.62 | 1.6 |
| Only writes, 2,300 connections in all (`6f20ab2`, against A) | 32,100 | 39,100 | **0.82** | 0.9 |

Of the nine-node runs, only the third on-sale run had an aligned start. The read runs nearly saturate both client threads, so they are
lower bounds. Three earlier read runs gave 797,000, 699,000 and 672,000; in the last two, two nodes lost 2 to 4 cores to steal.
At 12,600 transactions a second in an open loop, the nodes' p99 ranged from 34 to 276 ms.

## Unloaded commit

Group B, `1a7bea0`, one connection, medians of 200 to 500 samples in ms. The bound is 1.5 times the node's mean round trip plus one
`fdatasync`. The target is 1.5 times the bound.

| Node | Round trip | `fdatasync` | Bound | `COMMIT` | Ratio | Read | Autocommit `INSERT` |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 2.25 | 0.16 | 3.53 | 4.10 | 1.16 | 2.22 | 6.16 |
| 2 | 2.07 | 0.17 | 3.28 | 4.92 | 1.50 | 2.64 | 7.20 |
| 3 | 2.78 | 0.22 | 4.40 | 5.36 | 1.22 | 2.81 | 7.31 |
| 4, the sequencer | 2.22 | 0.17 | 3.51 | 4.15 | 1.18 | 2.45 | 5.77 |
| 5 | 1.62 | 0.15 | 2.58 | 4.13 | **1.60** | 1.69 | 5.75 |

An autocommit statement pays a barrier before its commit, and takes 1.6 to 2.2 times the bound.

## The limit that binds

It is the CPU that the server gets on the slowest machine. At saturation the 8 cores divide into the server 4.0, the client 1.2, the
tunnel 0.8, steal 0.3 (at times above 4) and 1.7 idle. The guest kernel leaves those cores idle while threads are runnable: on one node
the event loops ran for 2.7 cores and waited in run queues for 3.1, with 1.5 idle. Equal VMs also differ by a factor of two in work per core.

Profile of a node of group A at 22,000 transactions a second, `6f20ab2`:

| Thread | Share | Parts |
|---|--:|---|
| SQL event loops | 64% | Send 23, which on loopback includes the client's TCP input; receive and epoll 7; storage reads 8; protocol, SQL and transactions 26 |
| Applier | 12% | Write buffer 6.5, certification 5 |
| Group | 8% | Socket writes and TLS 3, reads 2, protocol 1 |
| Drain and flush | 8% | No compaction ran in these 10 s |
| Log writer | 3.5% | |
| Young collections | 1.6% | |

## What did not help

| Attempt | Result |
|---|---|
| Five layouts of thread affinity, switched every 6 s, twice each | 19,900 to 25,200 transactions/s, against 23,300 and 22,400 without. The best layout gained 7% and 2%, within the noise. |
| G1 with huge pages and a pretouched heap (B, `6f20ab2`) | 23,700, while the layouts were being switched, against 21,400. One run each. [Its pauses](jvm-settings.md) rule it out. |
| Choosing machines by their past steal time (group D) | No faster: contention moves between hosts within a minute. |
| Compaction at the lowest CPU priority and without subcompactions, at the peak share above | 5,270 of 6,000 against 5,180. The node was saturated even between compactions, so this does not show whether it helps below saturation. Not committed. |

The first driver aligned the clients before they connected. Opening 1,024 connections one by one to a loaded cluster takes up to 12 s, so
short closed-loop runs overlapped only partly. It now aligns them after connecting.

One run is left out: the script wiped three nodes for the next run while a fourth node's client was still running, and its requests failed.

## Second series

Commit `8784e5c`, `memory = "8GiB"`, clients aligned with `bench --start-time` and merged from `--samples`. A single node with its client
reached 5,318 to 10,279 transactions a second on nine new VMs. The five-node runs use the five fastest (9,255 and more), so **they do not
measure a gain over the first series**. Each figure is one run.

| Run | Five nodes | Nine nodes |
|---|---|---|
| Closed loop, 15 s | 26,373/s; p99 89 to 121 ms by node | 32,186/s; 31,366 at `b7242f4` |
| Only writes, 2,300 connections | 39,327/s | 37,652/s |
| 15,000/s for 25 s | p99 140, 39, 52, 26, 26; merged 94 | |
| 20,000/s for 25 s | p99 219, 83, 107, 41, 49; merged 154 | |
| 15,000/s for 600 s on 7 GB of history | p99 142, 75, 84, 165, 88; merged 115 | |
| Closed loop without the two slowest | 18,786/s | |

Ten 8 s blips on the sequencer at 15,000/s, 40 s apart, are in [fault-matrix.md](fault-matrix.md#tables). A first attempt missed its start time and ran no load.

The ten minutes had five handovers with no injected fault. Loading the history from all five machines at once was much worse: 23
handovers from the cluster's start to the end of the warm-up, links reported as silent, and single `INSERT`s of up to 37 s. No view changed.
Nothing shares a saturated link fairly among origins; whether that is the cause was not examined.

## Third series

A single node with its client reached 5,458 to 13,031 transactions a second on 25 new VMs. The fastest five measured capacity, the next
five the matrix, and nine slower ones the matrix on nine nodes. Clients have 1,536 connections. **The choice did not last**: within half an
hour, three of the fastest five were at times unable to serve 4,000 a second.

### Connections and scheduling

On five other VMs, `c761dfd` reached 24,450/s with 1,024 connections a node and its data on a loop volume, with a quarter of the cores idle.
With 1,536 on the root disk it reached 29,700. So the second series' 26,373 was probably bound by its connections. Switching every 5 s:

| Event loops | Default | Loops and client at nice 10 | Each loop on one core | Both |
|---|--:|--:|--:|--:|
| 6 | 29,701 | 29,482 | 28,288 | 29,900 |
| 3 | 30,155 | 30,370 | 30,472 | 30,768 |

None was adopted.

### Capacity

| Run | Result |
|---|---|
| Closed loop, `f91d24d7` | 30,479/s; 3,494 to 7,775 by node |
| 20,000, 25,000 and 30,000/s for 25 s | p99 by node 54, 56, 84, 226, 48; then 1,781, 1,040, 155, 4,428, 74; then 10,224, 3,723, 144, 2,177, 130 |
| 22,000/s for 30 s, alternating | `c761dfd`: p99 224 / 7,703 / 902. `f91d24d7`: 30,673 / 159 / 204. One machine caused each figure above 900. |
| 20,000/s for 600 s, `3f861b5d` | p99 100, 220 and 747. Two nodes, with about half a core stolen, fell 70 s behind. They were not verified, because the next run's script wiped their peers. |
| Closed loop afterwards, one node losing 2.5 cores | 24,511 and 25,296/s; 36,483 without reads; 18,558 without the first zone |

### The matrix

A script outside the repository applies the rig's faults on each machine at fixed times, 11.5 s apart or 19.6 s after an 8 s outage. Unlike the rig,
it does not wait for queued requests, so one blip's backlog can count toward the next. Its commit gaps ignore requests that arrived over 20 s before a blip,
which overstates them on a node that is further behind. The medians and misses leave out the cuts of all links.

| Nodes, commit | Faults | Median blip p99 | Above 250 ms | Of those, already before the blip |
|---|---|--:|--:|--:|
| 5, `f91d24d7` | Pause, starvation, isolations, one-way, chain, lossy and flapping links | 4,870 | 36 of 64 | 36 |
| 5, `3f861b5d` | The others | 179 | 21 of 56 | 18 |
| 5, `d93f8b04` | One-way, chain, lossy and flapping links again | 241 | 16 of 32 | 10 |
| 9, `f91d24d7` | As in the first row | 83 | 12 of 64 | 3 |
| 9, `3f861b5d` | The others | 61 | 0 of 56 | |
| 9, `d93f8b04` | One-way, chain, lossy links and star again | 75 | 0 of 32 | |

In the first run one machine lost about two cores for ten minutes and fell 215 s behind. Its client ended with 3.8 million unserved requests, which count
as failed, and the machine was replaced. No other run had a failed request. The backlogs of the second run began when one machine and then another
lost one to two cores. The third run's steal was recorded only for its first half, where it reached 1.3 cores. 16,000/s is too much for these five machines.

The first run on nine nodes exposed [a collapse of relayed links](partial-cuts.md#a-chain-of-nine-under-load). With the fix, the chain's blip p99 on the same
machines was 91 to 125 ms, against 252 to 4,460. The two stalls of a deposed sequencer did not recur in eight such blips.
