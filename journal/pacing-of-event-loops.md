# Pacing the event loops

## Problem

At 18,000 transactions a second, 58% of their capacity, five machines had a median write of 120 ms against 33 when idle. Their nodes sent more packets than at saturation, so the guess was that small batches cause that latency.

## Method

Five 8-core VMs for the nodes and eight for a router and a client each, with 15,200 connections. The commit "Switch pacing, batch sizes and weights while a process runs", which the next one removes, read its settings from shared memory.
The variant changed every 1.5 s on all machines, in random order within each round, and the first 0.5 s of a slice were left out. A figure is the median over 10 to 20 rounds of the difference to the round's base, with its standard error.
Slices of 4 s in three rounds showed only the hosts: one variant's write p50 ranged from 78 to 303 ms. These runs were ended without the final verification.

A *probe* is a UDP echo between the machines, by a process of real-time priority. It measures the tunnel and the hosts, and no queue of a node or router.

## The waits at 18,000 a second

| Part of a write | Count | Each, ms | Sum | Of that, the probe's 5.6 ms |
|---|--:|--:|--:|--:|
| Round trip between router and event loop | 5.3 | 5.6 | 30 | 25, at the clients' 4.6 ms |
| Ordering an entry, which takes 1.5 round trips and a sync | 3.44 | 11.1 | 38 | 29 |
| Its wait for apply, certification, the store and the event loop | 3.44 | 2.3 | 8 | |
| The client and its router, and batching of lock requests, by difference | | | 6 | |
| **Write p50** | | | **82** | **54** |

That run had [the lock manager without its shared monitor](blocked-event-loops.md), and the hosts withheld 0.8 cores of a node's machine. An earlier one without that change, with 1.6 withheld cores, had a probe of 8.1 ms and a write of 97.
**Two thirds of a write are the network's round trips**, whose fastest tenth still takes 2.4 to 3 ms. A probe to a machine with 4.4 withheld cores took 21 ms.

## Options

*Pacing* lets an event loop poll at most once in an interval, unless it has tasks left. Each of its channels then writes at most once in that interval.

| At 18,000/s, with [pinned serial threads](thread-placement.md#the-serial-threads) | Packets a second of a node | Probe | Write p50 | Read p50 |
|---|--:|--:|--:|--:|
| Unchanged | 61,500 | 5.3 | 77 | 14.2 |
| Routers paced at 1 ms | 44,900 | 5.1 | 81 | 14.4 |
| Routers and nodes paced at 1 ms | 43,400 | 4.9 | 83 | 14.5 |
| The group thread not paced | 84,900 | 8.1 | 106 | 18.9 |

So the tunnel queues above some 60,000 packets a second, and the group's existing pacing keeps it below that. Fewer packets gain less than the interval costs. A timer of 2 ms for each channel's writes left 28,000 packets, and did not lower the write p50 either.

| Closed loop; change of the rate, % | Five nodes, in separate runs | Three nodes |
|---|---|---|
| **Routers paced at 2 ms** | +3.5 (1.7); +2.0 (1.7) | +1.4 (2.1) |
| Nodes paced at 1.5 ms | +4.6 (2.6); −0.9 (1.9) | |
| Both | −1.3 (1.8); +1.9 (1.4); +1.9 (1.5) | +9.6 (3.8), with the shared monitor |
| Routers at 3 ms and nodes at 2 | | −6.5 (3.9) |
| The group thread paced at 2 ms instead of 1 | +2.3 (2.5) | |
| Responses padded to twice their size | +1.7 (3.3) | |
| Apply batches of a quarter of the size | −0.7 (1.2) | |
| A node on a starved host confined to three cores | | −12.8 (7.4) |

The standard errors are those against the round's first variant, also where a row compares two others. The padding shows that smaller responses, such as without repeated column definitions, would gain nothing here.

**Fewer event loops** cannot be switched within a run. Two nodes ran with four and three with six. The two machines on quiet hosts then committed 9,881 and 10,893 a second, at 263 and 256 µs of event loop for each. With six on both, the ratio had been 0.92.

**The balancer's weights**, with three nodes at 18,000/s, in 11 rounds of 6 s: the tenth power of the latency instead of the fourth raised the write p50 by 41% (14). No sessions at all for the node with the slowest processor lowered it by 15% (19)
and the p99 by 26% (16), because every round needs that node. No rule was found that would choose this from what a router sees.

**Saturated routers.** A client machine whose host starves it sets the blip p99 of all clients. So three clients ran in a closed loop, at about 5,400 transactions a second each, beside five at 1,800:

| Routers' interval, ms | 0 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Rate of the three | 16,100 | 16,800 | 16,200 | 13,600 |
| Write p50 of the other five, mean | 96 | 96 | 112 | 147 |
| Cores of a router | 1.55 | 1.35 | 1.26 | 1.11 |
| Packets a second of its machine | 24,400 | 14,700 | 12,000 | 9,500 |

## Decision

Only routers are paced, and only while requests are slow anyway. The four trials of 2 ms together gained 2.6% (0.9) at saturation, and the router needs an eighth less CPU. **The guess was wrong for partial load**, where pacing gains nothing.

The interval is an eighth of what a read on the fastest node takes beyond 12 ms, and at most 2 ms. It applies only if a batch would have 8 requests, which takes over 100 in flight on a thread, so small pools and idle clusters are never paced.
That rule was not timed by itself: at saturation it gives the 2 ms of the trials.
