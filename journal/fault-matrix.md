# What sets blip p99

## Problem

The first run of the whole matrix (five nodes on one 8-core VM per fault, 2,000 transactions a second) had commit gaps under
300 ms, but a blip p99 of up to 4,727 ms. The expected cause was the protocol's detection time. It was not.

## Causes, in the order found

| Evidence | Cause | Change and its own gain |
|---|---|---|
| The timelines had spikes of 300 to 700 ms every 30 s, with or without a blip | All nodes flushed at once, and a compression setting had doubled the cost | [Paced and jittered flushes](store-compaction.md): worst 100 ms from 725 to 179 and 360 ms |
| The first blip of a run was the worst | Deoptimization | [No speculative traps](jvm-settings.md): median 295 to 107 ms |
| Backlogs with idle server cores | The load generator's threads | [More threads](load-generator.md); not measured alone |
| Machines nearly saturated at a low rate | Thought to be unbatched group packets | [Pacing by CPU pressure](group-batching.md) gained nothing |

The rerun at `857fbd3`, in `docs/performance.md`, has a worst median of 195 ms. It used 1,500 transactions a second, because 2,000
saturated some of the VMs before any fault, so the two runs do not measure the gain of these changes.

## What remained

The rerun's p99 mostly reflects the VM. In the 2 s before a run's first blip, the p99 was already 15 to 315 ms on fifteen VMs, and 4 to
7 ms on the sixteenth, which ran the disk stalls and had a blip p99 of 7 ms.

At 15,000 a second on the 32-core VM (`86a3f5c`), six of eight blips missed 250 ms with commit gaps of at most 156 ms. Seven of
the nine runs, a cut of all links included, had requests queued for over a second after the 30 s warm-up. The cluster is too near
its capacity there to absorb a returning node's backlog, so the next gain has to come from CPU per request, not from timeouts.

On a loaded 32-core VM, the group, apply and log threads each waited 24 to 32% of the time in a run queue while 15% of the
CPU was idle. Every barrier and commit passes through them. Fewer thread hand-offs on that path have not been tried.

## The load generator set the figure at high load

The conclusion above, that the cluster could not absorb a returning node's backlog, was mostly wrong. Sampling the CPU of every thread
once a second beside the timeline showed this at 17,000 a second on the 32-core VM:

- The latency came neither from the start of a blip nor from catch-up, but from the 10 to 30 s in which the returning node served its
  clients' queue. Each unaffected node used 3.3 to 4.3 of its 5 cores then. The client used 6.3 to 6.5 of its 7.
- Every client thread served all nodes, so one node's queue delayed each of the seven round trips of everybody's transactions.

Now each thread serves the clients of one node, as separate application servers would. The bookings are shared between threads, so
a booking's next request still goes to any node. Arrivals, connections, faults and samples are the same. With the same server
(`795a899`), three alternating runs, an 8 s pause of the sequencer / of a member:

| Client | Blip p99, ms | Retries in a run |
|---|---|--:|
| 7 threads, each for all nodes | 296 / 501, 447 / 523, 479 / 237 | 4,687 to 11,059 |
| 2 threads for each node | 91 / 120, 83 / 79, 84 / 53 | 3,636 to 4,942 |

**This is a correction of the measurement, not a gain of the server.** The runs do not separate the assignment of threads from their
number, and the first two runs of the old client had more steal time. Fair ordering per origin and paced catch-up were planned and
not built: a returning node has at most one writeset in flight for each connection, and the timelines showed no need.

## The matrix at `fd34ed9`

One cluster now takes many faults in turn, since starting, loading and warming up a new one took most of a run. A longer run loads
more events, so low rates now also have 100 on sale, which lowers their contention. A lossy node counts as unaffected since loss is
repaired. `docs/performance.md` has the results; the rates were fixed beforehand. Two trial runs with 8 s blips on the sequencer gave
94 to 242 ms on five nodes at 3,000 a second, and 55 to 227 ms on nine at 1,000.

Open questions:

- **The four misses at 17,000 a second are unexplained.** Their commit gaps were at most 40 ms, and their worst seconds came after the
  fault had ended. Three were consecutive blips of one run. All four were a one-way cut or followed one, which suggested a lasting
  effect of that fault, but two more runs of the same sequence gave 101 to 227 ms. Those had up to 6 cores of steal, and a client at 5.1 to 6.2 of 7 cores.
- Six of 640 blips on five nodes and two of 128 on nine had a commit gap of 300 to 479 ms. Their cause was not determined.
- A `warm-up` thread used 0.4 cores on a cut-off node in the last second of its blip. Presumably a young node takes a blip for
  idle time. Its cost in recovery time was not measured.

## What CI asserts

The customer's cases name a rate of 95% and at most two handovers. `BlipTest` was run on two cores that other work also used, to see
whether it could assert them: the partial cuts gave 82 to 99%, and a plain isolation took two handovers. Both figures measure the test
machine there, so `SimulatedCustomerFailureTest` asserts them in virtual time, and `BlipTest` keeps the claims that hold at any speed.

## Tables

These runs precede `c761dfd`.

### At 15,000 transactions a second on separate machines

| The sequencer for 8 s, five blips each | Blip p99, ms | All clients' p99, s | Longest gap, ms | Current reads after, s |
|---|---|--:|--:|--:|
| Paused | 62, 58, 59, 52, 60 | 9.7 to 11.0 | 80 | 2.0 to 3.0 |
| Isolated | 60, 72, 61, 76, 72 | 8.6 to 9.7 | 84 | 0.9 to 1.7 |

The p99 just before these blips was 46 to 65 ms. None changed the view or failed a request.

### The fault matrix

Each fault lasts 1, 1.9, 3 and 8 s, aimed at the sequencer and at another member (Small; `faults --rate 2000 --seeds 1,2,3,4,5`
and `faults --nodes 9 --rate 800`). Each seed ran on different VMs. None of the 768 blips caused a view change, a failed request, a
wrong answer, a full copy or more than two handovers. Every median is within 250 ms; **17 single blips are not, and 8 have a gap
above 300 ms**. Times are in ms.

| Fault | 5 nodes: blip p99, worst median | Worst run | All clients, worst run | Longest gap | 9 nodes: worst run | Longest gap |
|---|--:|--:|--:|--:|--:|--:|
| Bridge | 73 | 149 | 149 | 181 | 71 | 225 |
| Chain | 145 | 689 | 689 | 199 | 121 | 205 |
| CPU starvation | 106 | 363 | 7,705 | 383 | 100 | 335 |
| Disk stall | 65 | 323 | 478 | 127 | 83 | 146 |
| Flapping links | 118 | 191 | 191 | 212 | 89 | 183 |
| Flapping node | 63 | 208 | 1,919 | 223 | 86 | 151 |
| Inbound cut | 76 | 137 | 8,266 | 293 | 106 | 177 |
| Lossy links | 127 | 310 | 310 | 466 | 69 | 132 |
| Lossy node | 103 | 206 | 206 | 118 | 94 | 140 |
| Node isolation | 85 | 128 | 8,122 | 276 | 98 | 158 |
| One-way cut | 131 | 470 | 470 | 316 | 92 | 199 |
| Outbound cut | 101 | 317 | 8,294 | 386 | 125 | 191 |
| Pause | 67 | 286 | 8,659 | 285 | 124 | 309 |
| Star | 78 | 147 | 147 | 76 | 146 | 229 |
| Zone isolation | 121 | 343 | 8,380 | 479 | 127 | 212 |

After a cut of all links, commits resumed within 106 ms on five nodes and 194 ms on nine. Every node served current reads
within 0.9 s of a blip's end.

### At 17,000 transactions a second

Each fault ran once for each target (Large; `faults --rate 17000 --durations 8`). **Four of 30 blips miss 250 ms.** The load generator
uses 6 of its 7 cores, and the p99 often exceeds 50 ms without any fault. No blip caused a view change, a failed request or a full
copy. The longest gap was 102 ms, every node served current reads within 2.5 s, and commits resumed within 54 ms after a cut of all
links. An affected node needs up to 22 s to serve the requests that its own clients queued meanwhile.

| Fault | Blip p99 in ms, aimed at the sequencer / at a member | All clients, worse run |
|---|--:|--:|
| Bridge | 149 / 243 | 243 |
| Chain | 80 / 151 | 151 |
| CPU starvation | 76 / 105 | 9,282 |
| Disk stall | 129 / 101 | 5,349 |
| Flapping links | **296** / 69 | 296 |
| Flapping node | 63 / 174 | 4,252 |
| Inbound cut | 92 / 245 | 9,224 |
| Lossy links | **346** / **442** | 442 |
| Lossy node | 81 / 31 | 81 |
| Node isolation | 145 / 158 | 9,388 |
| One-way cut | **596** / 227 | 596 |
| Outbound cut | 64 / 87 | 9,388 |
| Pause | 132 / 114 | 10,502 |
| Star | 89 / 184 | 184 |
| Zone isolation | 63 / 80 | 9,028 |

Two more runs on the sequencer gave 147 and 227 ms for the one-way cut, 130 and 101 for lossy links, and 151 and 152 for the
outbound cut.
