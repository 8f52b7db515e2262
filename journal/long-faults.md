# Faults that last minutes

## Problem

The fault matrix ends at 8 s. Longer faults must cause no storm of views or epochs, no full copy and no unbounded memory, and
must leave the other nodes within 10% of their rate.

## Results

`blipdb faults --rate 1000` at commit 0cc3628, with five nodes and the client on one 8-core VM, one run each. The VMs differ in
speed. Each cell is for a fault aimed at the sequencer / at another member. Rate, p99 and gap are those of the unaffected nodes.
Times are in ms. No run had a wrong answer or a full copy.

| Fault | Rate, % | p99 | p99, all clients | Commit gap | Recovery | Views | Handovers | Failed requests | Peak MiB of a node |
|---|---|---|---|---|---|---|---|--:|--:|
| Flapping node, 600 s | 100 / 100 | 29 / 84 | 434 / 504 | 200 / 337 | 299 / 518 | 0 / 0 | 1 / 0 | 0 | 2,141 |
| CPU starvation, 600 s | 100 / 100 | 16 / 38 | 21,364 / 119,275 | 244 / 155 | 331 / 679 | 0 / 0 | 2 / 1 | 0 | 2,209 |
| One-way cut, 60 s | 100 / 100 | 106 / 32 | 106 / 32 | 137 / 77 | 206 / 168 | 0 / 0 | 1 / 0 | 0 | up to 1,432 |
| Bridge, 60 s | 100 / 100 | 92 / 41 | 92 / 41 | 211 / 102 | 292 / 222 | 0 / 0 | 0 / 0 | 0 | 1,432 |
| Isolation, 60 s | 100 / 99.9 | 864 / 488 | 6,864 / 7,135 | 833 / 896 | 1,894 / 1,052 | 2 / 2 | 2 / 0 | 21,768 | 1,493 |
| Pause, 60 s | 100 / 100 | 3,293 / 2,631 | 58,032 / 57,606 | 3,994 / 3,192 | 2,604 / 1,669 | 2 / 2 | 1 / 0 | 588 | 1,512 |
| Disk stall, 60 s | 100 / 100 | 155 / 28 | 175 / 30 | 119 / 119 | 485 / 462 | 0 / 0 | 1 / 0 | 0 | 1,474 |

The failed requests are the evicted node's error 1047, and the connections that it closed during a commit. Memory grew alike on
affected and unaffected nodes, and had not quite leveled off after ten minutes; the budget was 4 GiB. A node with a stalled disk kept
serving from memory for the whole minute, so it cost no view at all. A starved node stays in the view, and its own clients queue.

## What went wrong

**The healthy nodes seemed to slow to 250 ms, from about 40 s into an isolation.** It was the client. It reconnects after each 1047,
the closed sockets filled its ephemeral ports, and a profile showed its only thread blocked in `connect`. It now resets such
connections. That removed the plateau (p99 751 / 228 ms, gap 956 / 690 ms).

**The remaining gaps after an isolation or a pause are the client's failover.** When the evicted node first refuses, the client moves
all that it has queued for it to the other nodes' connection pools: about 90,000 requests after a pause. Their own arrivals
wait behind these. The first guess was admission control, but while the paused node rejoined, the two healthy nodes whose logs
were read saw no commit slower than 48 ms. A proxy would do the same, so the workload stays as it is, and these figures miss 300 ms.

**Some statements hung on a non-primary node.** A disk stall of 240 s was added to reach eviction. The node left the primary
component after 70 s, its memory stayed at 1,212 MiB, and it cost two views and no full copy. But some statements waited 150 s
for the disk instead of getting 1047. A thread dump showed why: their plans had expired, planning samples the store, and RocksDB
was blocked behind a flush. Planning precedes the primary check. A non-primary node now keeps its expired plans.

| Disk stall, one run each | Longest statement | p99, unaffected nodes | p99, all clients | Handovers |
|---|--:|--:|--:|--:|
| 110 s at 1,500/s, before | 59.6 s | 5,758 ms | 50,724 ms | 0 |
| After | 10.0 s, the eviction timeout | 914 ms | 4,939 ms | 0 |
| 240 s at 1,000/s, before | 151 s | 10,223 ms | 122,879 ms | 1 |
| After | 180 s | 9,830 ms | 147,980 ms | 3 |

**The fix is partial.** In the last run the durations show that statements blocked about 10 s before the node became
non-primary. Nothing fails a statement whose worker is already blocked in the store, and one with no cached plan blocks too. The
open connections also keep the client queueing for that node, and the queue moves to the other nodes when the disk returns. A
full fix must answer or disconnect such a session without its worker. `WorkerWatchdog` has since added that.

## Answering without the worker

A thread in a RocksDB call cannot be interrupted. The event loop's sweep of connections now notices a request that is on a worker
in two consecutive seconds on a non-primary node. It sends 1047 from a buffer of its own and closes the connection, because the worker
still owns the session; the statement never commits afterwards. A schema change commits by itself and a partly answered request
has no place for the error, so both are only disconnected. The price is that a long query ends too when its node turns non-primary.

With this and the next change, a disk stall of 200 s at 1,500 a second gave a p99 of 50 ms on the unaffected nodes and 1,081 ms over
all clients, in one run.

## The gaps after an eviction were the client's

The client put an evicted node's whole queue in front of the other nodes' arrivals, in their own pools. A proxy does not: it moves
connections, not requests. Now the clients of a node keep their queue, and their failed connections are reopened to other nodes
until a health check finds the node ready. Pause of a member for 60 s at 1,000 a second, once on each of two VMs:

| Client | p99, unaffected nodes | Commit gap | p99, all clients |
|---|--:|--:|--:|
| Moves the queue | 3,922 and 4,661 ms | 4,454 and 5,171 ms | 58 and 59 s |
| Moves the connections | 24 and 23 ms | 58 and 52 ms | 59 and 58 s |

With the old client, the other nodes' arrivals of five consecutive seconds all finished at the same moment as the moved queue, which is
the signature of one FIFO queue. The second row also has a slightly newer server. Its paused node is ready again after about 2 s and then
serves most of its queue itself, so the others get less of that load than before. `docs/performance.md` has the long faults at `fd34ed9`. There a
60 s disk stall does cost two views, and memory still grew by about 45 MiB a minute on every node after ten minutes.
