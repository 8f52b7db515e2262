# What the loss of a zone costs, and the return of its sessions

## Problem

At 18,000 transactions a second, the blip p99 should be 150 ms for one node and 250 ms for a two-node zone. The suspects were the work of 6,000 moves, and sessions that return to a node too early.
The questions for separate machines: what do the remaining nodes compute after a failover, and do routers that return sessions sooner end their clients' backlog sooner?

## Where the time goes

Three sets of five 8-core nodes and eight client machines, with [recording routers](needless-failovers.md#method). Blips lasted 3 s, and each figure is one blip. **The zone's target was missed in every run.**

| Cores that the worst node's host withheld | Routers | One node, p99 in ms | Two-node zone |
|---|---|---|---|
| 3.6 | Old rules; seven of eight clients, since the last lost five cores | 182, 274, 297, 590 | 569, 1,016 |
| 4.5 | Half with the new rules | Not separated | Over 2,000 with that node in the quorum; about 600 with it in the lost zone |
| 0.7 | New rules; six clients | 120 and 126 for a member, 276 for the sequencer | Not measured |
| | All eight, of which two lost 2.5 cores | 414 and 432; 1,319 | |

| Phase of a zone's isolation | Measured |
|---|---|
| Detection | 150 to 190 ms. The pools are empty by then, so nearly every session of the zone has a waiting request, and moving only those would save nothing. |
| Moves | About 35 µs each, and under a tenth of the event loops' samples in the following 0.6 s, from CPU-time samples of four blips. No method has over a tenth of that. The loops used 1.2 to 2 cores, and were not the limit. |
| The rest of the blip | **Every round waits for the slowest of the three.** With a starved one, a barrier took 40 to 140 ms instead of 11 to 20, and the fixed pools carried 50 to 90% of the load. |
| A stall of one of the three | One of 400 ms moved 5,300 sessions, and left 12,300 on one node for 2 s, at two thirds of the earlier rate. |
| Return | The backlog stops growing when the returned nodes vote, before they have sessions. They were the fastest nodes from their first healthy second, so no session returned too early. They needed 3 to 4 s for their share. |

Both guesses were wrong, and moves were not made cheaper.

## Variants

In [the model](load-balancing.md), with each session standing for four, as the geometric mean of the p99 over 16 seeds. A remaining host withholds 4.3 cores. In the second column, the zone is away for 6 s, and a remaining node stalls for 400 ms.

| Variant | Zone lost, ms | With a stall |
|---|--:|--:|
| Before | 1,496 | 3,628 |
| A recovering channel may regain its earlier count of sessions in one step | 1,455 | 3,485 |
| The probability of shedding follows the weights at each tick, not once a second | 1,288 | 3,542 |
| **Both** | 1,188 | 3,229 |
| 32 other seeds: before; both | 1,559; 1,339 | 4,270; 4,041 |

Both are kept. They changed neither the p99 nor the rate without a fault. **The gain is a prediction.** In the one comparison on separate machines, the fault injector failed on two nodes because it started before the database existed,
so no zone was lost. After its three blips of one node, without a backlog, sessions returned equally slowly under both rules, as they should.

Against a second failover that the first one causes, on hosts that withhold 3.6 and 2.4 cores, where the base had 897 ms:

| Rejected | Zone lost, ms | Why |
|---|--:|---|
| A longer timeout for each session that has just moved to the channel | 965 to 987 | No gain |
| 300 ms for a node whose loss would leave no majority | 880 | No gain, and the real stall was longer |
| 1 s for it | 874 | A sixth fewer moves, and the worst seed of a single node's blip fell from 1,191 to 396 ms. But the manual promises a failover within 300 ms. |

## What stands in the way

With a zone away, the quorum has no spare member, and a round is as slow as the slowest host. No choice of the router changes that.
