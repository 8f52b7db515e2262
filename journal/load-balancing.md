# What a router can do for the blip p99

## Problem

At 18,000 transactions a second on five uneven 8-core machines, blips had a p99 of 170 to 373 ms, and 3,588 ms when the zone with the two healthy hosts was lost. Routers moved 1,000 sessions a second
without a fault, and the nodes' shares changed by a factor of two within a minute. The suspects were slow detection, the burst of moves, and an oscillating balancer.

Hosts change by a factor of two between runs, which hides any effect of 10%. `io.blipdb.router.model` therefore runs the production router core, 24 threads with 14,400 sessions, against a queueing model of five nodes in virtual time.
Each variant meets the same hosts. Its costs come from the profile of the real run: 330 µs of event loop for a transaction, and threads that wait for a core in proportion to the host's load and stolen cores.
**Its figures are predictions.** Without a fault it has a write p50 of 50 ms where the machines had 85, and near saturation one seed differs from the next by 15 to 30%.

## The timeout after a burst

The commit "Move no sessions after a burst that has slowed all nodes" raised every channel's timeout to up to 545 ms, for seconds. Three tests of `BalancingTest` failed with it:

| Case | Cause |
|---|---|
| A node that falls silent just after a burst kept its sessions for over 150 ms | The tolerance outlasted the burst. It now covers only a wait that includes the burst. |
| A silent node became healthy again, and got sessions | The sessions of a lost zone cause a burst on the others, which raised the limit above its silence. A lagging channel now recovers only with a completed barrier. |
| The same for a node without a quorum | Its limit follows the barriers of the others. That was so before the commit too. |

The isolation of a zone in the fault matrix leaves the routers' links up, so the commit made it worse only after a recent burst. A pause of its hosts meets the second case by itself.

## The phases of a failover

A 3 s blip has a window of 13 s, so its p99 is the latency that 130 ms of arrivals exceed. The pool of 14,400 connections is empty after 62 ms of a stall, and clients wait from there on.

| Phase | Length | What it adds to the slowest 1% |
|---|---|---|
| Handover, if the sequencer is hit | about 70 ms | All arrivals, and their backlog |
| Detection | 45 ms and twice the median latency; for an isolated node, after the handover | The writes on the lost nodes: at most about 25 ms of arrivals for a node, and 50 for a zone |
| Fence; resumption; the repeated request | A round each, and a replay and a takeover for an open transaction | The same writes |
| Resumptions | 230 µs for each of 3,000 to 6,000 sessions | As much work as 70 to 140 ms of the whole load |
| Backlog | Its size over the slack of the remaining nodes | Everything, where there is little slack |
| Return | 2 to 3 s of catch-up; then 1 s until it has its share in an overload, and 4 to 6 s otherwise | Nothing, unless there is a backlog |

**So hedging cannot change the p99.** The requests on the lost node are less than 1%, and a pool that reuses its latest connection stops sending there by itself within milliseconds.
What counts is the ordinary latency, the slack, and the work that the failover adds. The model's p99 for an isolated zone with the sequencer, in ms, by seed:

| Variant | Even hosts, 27,000/s | Two starved hosts remain, 18,000/s |
|---|--:|--:|
| A move costs 230 µs | 260, 310 | 440, 456 |
| 100 µs | 209, 238 | 336, 373 |
| With a faster balancer, as the base of the next rows | 264, 251, 225, 209 | 355, 353, 275, 409 |
| Moves cost nothing | 206, 301, 187, 184 | 359, 293, 229, 274 |
| An isolated node reports that after 35 ms | 216, 245, 229, 197 | 405, 294, 301, 302 |
| A resumption needs no barrier | 201, 234, 202, 192 | 352, 393, 288, 329 |

The last two gain about a tenth at most, and were not built. The first needs the group's link state in each heartbeat. Without the barrier, a session could miss its own schema change on the next node.

## Balancing

The guess was that weights from the fourth power of a latency that is capped at 100 ms, applied once a second, oscillate and react late. The real shares followed the hosts' speed instead.
In the model nothing beat the existing rule by more than its noise, apart from a tenth on uneven hosts with slack. The p99 in ms, with two starved hosts, as the range of two or four seeds:

| Weights | 18,000/s | 33,000/s | 18,000/s, the healthy zone lost for 6 s | Balancing moves in 14 s, first column |
|---|--:|--:|--:|--:|
| As they were | 115 to 123 | 177 to 224 | 924 to 1,328 | 4,000 |
| Without the cap | 113 to 123 | 196 to 379 | 755 to 1,604 | 5,000 |
| Also with the wait in the node's request queue | 118 to 119 | 207 to 218 | 1,580 to 1,957 | 4,500 |
| Every 250 ms, a fifth of the excess | 114 to 121 | 193 to 212 | 938 to 1,419 | 7,000 |
| The same with the eighth power | 101 to 114 | 202 to 242 | 758 to 1,529 | 12,500 |
| The eighth power once a second, which does oscillate | 104 to 117 | 261 to 353 | 1,206 to 1,854 | 10,000 |
| With four times the mean deviation, as in TCP | 113 to 123 | 230 to 327 | 847 to 2,163 | 7,000 |
| Fixed: nothing for the starved hosts | 99 to 109 | 882 to 1,156 | 3,201 to 3,326 | 1,000 |
| Fixed: half a share for them | 134 to 143 | 197 to 271 | 652 to 1,589 | 1,500 |

On the machines, in a closed loop, three rules took turns every 12 s. The first row had 29,900 to 33,500 transactions a second and a p99 of 415 to 466 ms, the fourth 26,800 to 32,200 and 404 to 475,
and the fifth 29,300 to 32,600 and 352 to 486 with twice the moves. The rule is therefore unchanged.

The queue's wait misleads, since it sends load from a saturated healthy node to the starved ones, which every quorum then waits for. That is also what limits a healthy node with idle cores
when a zone is down: its rate is its connections over a latency that the starved nodes set.

## What changed

| Change | Gain by itself |
|---|---|
| A balancing move goes to a channel that lacks sessions | A third of the moves in the profile had drawn the channel that they came from. In the model the count of moves stayed, as each now has an effect, and so did the p99. |
| Dormant sessions leave a failing channel over a second, and share fences | A stall of 100 ms moves less than a fifth of them. No gain when the sequencer fails, since then no connection is dormant. |
| Cheaper moves: caches that maintain themselves on the event loop, one decoding of equal settings, a copy of the variables | They were 24, 22 and 10% of a move. Together they took it from about 230 to 100 µs, in profiles of the full-size runs on different machines. |
| [The router answers `BEGIN`](early-begin.md) | One of a write's 6.5 round trips |

## What stands in the way

At 24,000 transactions a second the write p50 is 114 ms and the p99 about 300 while four nodes serve. When the zone with the sequencer was cut, the three other nodes made 21,000 a second, one of them with three cores stolen, and the backlog
reached 3 s. No choice of nodes adds that capacity. Without a fault a statement's round trip is 6 to 9 ms and a barrier 10 to 15, nearly all of it threads that wait for a core.

[A zone's loss on separate machines](zone-loss.md) has later measurements of these phases.
