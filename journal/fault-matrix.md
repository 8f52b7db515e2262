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
