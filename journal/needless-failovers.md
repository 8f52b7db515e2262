# Failovers without a fault

## Problem

Saturated routers made 200 to 300 failover moves a second without a fault, each with a fence and a replay. The question for separate machines was which rule of the detector fires, and where the wait is.
One machine has neither hosts that withhold cores nor a network tunnel.

## Method

Five 8-core nodes and eight client machines, with 15,200 connections. A temporary build of the router recorded every tick, ping and heartbeat of its 32 threads for five minutes. A heartbeat carries the node's clock, which splits a round trip.
The recording was then replayed through the production `FailureDetector` and `ChannelWeight` with other rules, so every variant met the same waits. A replay takes 5 s. It cannot show how other moves would have changed the waits,
and it estimates the sessions of a channel from its weight: 40 moves a second in the warm column, where the routers counted 39.

## What fired

| Rule | Where | What the recording showed |
|---|---|---|
| Ping wait, 130 to 300 ms | Healthy nodes, above all cold ones | One event loop worked off a long batch. Responses had arrived in the last 20 to 120 ms, and the heartbeat came about 30 ms after the verdict. All 100 to 200 sessions of the channel left. |
| Barrier wait, about 300 ms | The node whose host withheld 3.6 cores | Its apply really lagged. But the balancer counted a latency only up to 100 ms, so beside saturated nodes at 50 to 100 ms it refilled that node after each failover. |

The guess was that stalls of the routers' own machines cause most of it. The client machine that lost five cores had no more moves from healthy nodes than the others, since the ping wait of the best channel is subtracted.

## Variants

Moves a second, from healthy nodes + from the starved one. The last column is the median time from the start of a fault to the verdict, in ms, for a pause of the sequencer and for its zone's isolation.

| Variant | Saturated, cold | Saturated, warm | Sold out, latencies above 100 ms | 18,000/s, around blips | Detection |
|---|--:|--:|--:|--:|--:|
| Before | 484 + 70 | 12 + 28 | 162 + 178 | 14 + 0.7 | 91; 164 |
| Any frame ends a silence; a ping may then wait twice as long | 88 + 52 | 0 + 28 | 17 + 177 | 0 + 0.7 | 95; 164 |
| Only: the balancer counts latencies up to 300 ms | 506 + 16 | 12 + 3.0 | 135 + 10 | 13 + 0.4 | 91; 164 |
| Only: a lag costs five times as much weight | 501 + 52 | 12 + 23 | 171 + 116 | 14 + 0.6 | 91; 164 |
| The first two | 92 + 10 | 0 + 3.0 | 9 + 10 | 0 + 0.4 | 95; 164 |
| Also at most 300 ms for that ping, and a base timeout of 40 ms instead of 45 | 112 + 11 | 0 + 3.0 | 54 + 10 | 0 + 0.7 | 90; 152 |
| **Also three times the previous barrier, up to 300 ms** | 112 + 11 | **0 + 1.9** | 54 + 10 | 0 + 0.2 | 90; 152 |

The limit of 300 ms and the shorter base cost moves, and keep every failover as fast as the manual says. The last rule came from `ReplicaModelTest`, which failed without it. There a slow node's barriers grow gradually:
16 seeds had a mean of 69 moves before, 105 without that rule and 34 with it.

Rejected:

- **Timeouts that follow latencies up to 300 ms.** They left almost no move, but a slow node could then be silent for 900 ms.
- **A timeout from the recent longest silence of the median channel.** Three times that peak removed a tenth of the remaining moves.
- **Pings that wait for other frames.** Not tried. The detection of an isolated node needs their barriers, and the saving in packets belongs to the pacing of a channel's writes.

## On other hosts

Four routers had the old rules and four the new, beside each other at about 26,000 transactions a second, with one host that withheld 4.5 cores. One run.

| Failover moves of four routers | Old | New |
|---|--:|--:|
| First 25 s, with cold nodes | 3,360 | 1,784 |
| The next 75 s | 1,524 | **0** |

The cold nodes' remaining moves are real silences of 150 ms and more.
