# Filling replicas, and telling slow nodes from failed ones

## Problem

[Twenty replicas lowered the capacity](replicas.md#twenty-replicas-on-their-own-machines), and routers made 2,330 failover moves a second without a fault. Five saturated members alone had 240 to 410, and 1,300 balancing moves.

The [router's model](load-balancing.md) got replicas and a closed loop, in which one statement stands for 16. **Its figures are predictions**, each from one seed. It has the members' real rate, but replicas never lowered its capacity.
On its uneven hosts, two or three of five lose 3.2 cores, varying by 40% each second. A log of each suspicion in a real router, before nodes that shared cores, showed two patterns:

- A starved node was slower than the median all the time, so its ordinary waits reached the timeout. Most such lags ended within 100 ms.
- Without sessions it had a latency of 14 ms against 45. By the fourth power it drew most moves, and failed again.

## Balancing

Thousands of requests a second with 20 replicas and 200 reads for a write. Five members alone serve 855 on even hosts.

| Weights | Even hosts, 160,000 connections | Uneven hosts | Members' sessions | Balancing moves/s |
|---|--:|--:|--:|--:|
| As they were | 2,629 | 1,896 | 45% | 3,767 |
| Half of a replica's barrier counts | 3,305 | 2,385 | 16% | 4,097 |
| A member's weight times the members' fraction of the nodes | 3,223 | 2,346 | 20% | 4,052 |
| Both (chosen) | 3,371 | 2,384 | 8% | 3,930 |
| A replica's latency less the median member's barrier | 3,281 | 2,370 | 15% | 10,457 |

The last row is the proposed design, in a form that needs no new report from the node. What remains of the latency is so small that its noise moves sessions. With 1,000 reads for a write and 8,000 connections a node,
a replica adds 0.87 of a member instead of 0.61. With 200 it adds 0.74, and with 33 reads and 40,000 connections 0.16, since that loop is bound by latency. [Real machines](replicas.md#second-run-on-25-machines) gave 0.21 at 33.

One member and two replicas with one core each, on an overloaded machine, showed only the shift: the member kept 15 and 17% of the sessions instead of 40 and 54. A replica added 0.70 and 0.29 of a member, against 0.26 and 0.66 before, which is noise.

| Change | Gain by itself |
|---|---|
| A channel goes a quarter of the way to its share each second, on a logarithmic scale; failovers draw by the same weights | None in the model, whose idle nodes are not fast. In `BalancingTest` the largest step falls from 283 of 600 sessions to below 150. |
| The balancer's latency follows 1 s instead of 0.3 | A third fewer balancing moves, at the same p99 |
| Not kept: four intervals a second, the sixth power, a cap of 250 ms on samples | More moves, or no effect |

The model's share of a healthy node varies by 1.1 to 1.5 times before and after, so it neither reproduces the real factor of 2.5 nor shows it gone.

## The timeout

Failover moves a second on uneven hosts. The rows differ in their balancers too, and one seed from the next by a factor of two.

| A channel may also lag by | Five members | 20 replicas, 40,000 connections | 160,000 connections |
|---|--:|--:|--:|
| Nothing, with the old balancer | 284 | 562 | 2,744 |
| Nothing, with replicas filled | 314 | 1,058 | 7,541 |
| 45 ms and twice its latest barrier, up to twice the median | 464 | 620 | 3,869 |
| 45 ms, twice its mean and four deviations | 0 | 132 | 961 |
| Four times its recent latency | 0 | 380 | 1,577 |
| Three times its recent latency (04ee00ff) | 107 | 348 | 1,836 |
| Three times its mean of 10 s | 536 | 811 | 4,722 |
| Three times the recent latency, up to twice that mean (chosen) | 24 | 447 | 3,136 |

The fourth and fifth rows also delay the failover of an ordinary node under load. And the moves are not all wasted: with the fifth, the last column's p99 rose from 322 to 401 ms, since those nodes really are overloaded.

**The sixth row was a regression**, which only a real run showed. A node that is starved of CPU raised its own timeout within half a second, and kept sessions. During the fault, the median 100 ms had a p99 of 321, 146 and 242 ms against 117, 169 and 99.
After the correction it was 156, 193 and 141 ms, against 195, 351 and 234 with the old router in the next run.

## Blips

Three members, a router and the client shared five cores of a busy machine, 2 ms apart, at 550 of 811 transactions a second. Blip p99 in ms for 3 s on a member, in alternating runs:

| Fault | Before | 04ee00ff |
|---|---|---|
| Pause | 256, 203, 194 | 184, 117, 222 |
| Isolation | 285, 206, 181 | 141, 161, 185 |
| Starvation | 196, 169, 354 | 285, 156, 229 |

That shows no gain. The worst 100 ms at detection, at the node's return and without any fault were all 150 to 400 ms, so the ordinary tail makes the p99. But a fault there frees cores for the other nodes, which separate machines do not.
The model's blips did not change beyond their noise either. The [earlier finding](load-balancing.md#the-phases-of-a-failover) stands: at 24,000 of 31,000 transactions a second, four nodes run at 97% of their capacity.

## What stands in the way

Real machines still made 500 to 1,100 failover moves a second with 20 replicas, on 04ee00ff, and the correction gives some of that gain back. At saturation the moves are sudden waits on all nodes alike:
before these changes each channel exceeded three times its mean once in 50 s. A router cannot tell those from the start of a fault, and a longer timeout would delay both.
This is the known issue `uneven_hosts_cause_failover_moves`.
