# Detecting a failed sequencer

## Problem

A fault on the sequencer stopped commits for 100 to 160 ms, and for over 200 ms soon after another handover. Near capacity, each
millisecond of that gap becomes several of backlog. A trace showed that the election itself takes 5 to 15 ms. The rest was waiting:
detection used the 20 ms heartbeats, although under load a sequencer is heard every millisecond.

## Changes

| Wait | Before | Now |
|---|---|---|
| Link is silent | 45 ms | 20 ms plus the link's longest recent gap, 60 ms at most |
| Link reports spread | One hop per 5 ms tick | In the iteration that receives them |
| Sequencer is suspected | 100 ms without an echo | Also 5 ms after no route is left |
| Each step of the election | Paced, up to 1 ms | Unpaced |
| Resubmission | After the epoch starts | To the candidate, while promises are synced |
| Barrier or fetch whose reply was lost | Its timeout, 20 or 100 ms | Repeated when either direction's route changes |

A partial cut never makes the sequencer unreachable, even briefly, because reports only remove links from a graph that stays
connected. The short wait is therefore safe where a short heartbeat timeout would have raced with rerouting.

## Measurements

Group layer only, a barrier before each 1 KB broadcast, five processes in network namespaces on one 8-core VM, 15,000 broadcasts/s.
The figure is the slowest request on an unaffected member during a 1 s fault, in ms. Faults are 5 s apart.

| Fault | Before | After |
|---|--:|--:|
| Sequencer paused | 125, 106, 110 | 57, 55, 52 |
| Starved | 161, 100, 141 | 76, 55, 51 |
| Isolated | 117, 101, 104 | 51, 47, 43 |
| Its zone isolated | 117, 112, 106 | 61, 53, 49 |
| Outbound cut | 126, 110, 110 | 52, 44, 43 |
| Inbound cut | 110, 124, 129 | 41, 44, 49 |
| All of its links lossy | 109, 169, 110 | 32, 36, 28 |
| Chain | 75, 79, 77 | 53, 55, 53 |
| Star around a follower | 71, 75, 80 | 37, 40, 38 |
| Follower isolated | 12, 13, 13 | 22, 11, 15 |

The three faults of a cell are from one run, and the two runs followed each other.

These changes were measured together, except for resubmitting to the candidate. On five machines at 12,000/s, an isolated sequencer
cost the worst member 96, 98, 104, 100, 95, 105, 150, 99 and 98 ms with it, against 142, 126 and 129 ms without (and 151, 135 and 133 ms
before any change). On one machine, where a hop is short, it gained nothing: 55 to 78 ms against 49 to 94 ms in twelve faults each.

## Needless handovers

The guess was that shorter timeouts would be their main source. A log of the reasons, from nine cold nodes loading data on 8 cores, showed
five resignations of a starved sequencer against one handover by timeout. Each successor was soon starved too, and each handover
lengthened the timeouts for the next real fault. A sequencer now stays if half of the others were recently unhealthy.

Route flapping had two causes. A bulk connection under overload missed the same timeout as the control connection, and now has
150 ms. A short pause of a member put a hold-down on those links whose receivers happened to notice it, so the member now reports its pause.

| Group layer only, 10 to 12 s | Link state changes before | Now | Handovers before | Now |
|---|--:|--:|--:|--:|
| 150,000/s offered, one machine | 49, 42 | 7, 1 | 0, 0 | 1, 0 |
| 128 MiB every 3 s, one machine | 40, 128 | 16, 0 | 1, 1 | 0, 0 |
| 100,000/s offered, five machines (delivered: 47,000/s before, 81,000/s now) | 70 | 41 | 2 | 0 |

## After a heal

With the gap this short, the return of a member often costs the others more than its failure did: 16 to 116 ms in the runs above, and
up to 500 ms between machines, the most at a process's first heal. Stack samples of a stalled group thread showed mostly Netty's allocator zeroing
new direct memory. A resident 32 MiB pool removed those samples. The worst member's figures were then 149, 222, 262, 49, 154 and 134 ms,
against 393, 73 and 130 ms, which shows no clear gain. The catch-up and the returning origin's backlog still compete with live
traffic on each link. [Pacing the catch-up](overload.md) gained nothing.

## Not built

- **One fsync per promise instead of two.** It saves a millisecond on an idle disk, but damage to one manifest could then revive an
  older promise.
- **Suspecting a sequencer that a majority cannot hear directly.** It would not wait for the slowest member's report, but in a star it
  races with rerouting and can elect a leaf first.

## One estimator and one score

The rules above had piled up: five constants for hold-downs, a wait for a lost route that quadrupled with each handover, an exemption after a member's own pause, a separate cap
for silence, three delays for resigning, and three memories of bad health (20 s, 3 s and 3 s).

| Before | Now |
|---|---|
| Brief, minimal and doubling hold-downs | A stall adds 3.3 times its length, at most 500 ms, and uptime subtracts. |
| The quadrupled wait and the pause exemption | The wait is 5 ms plus the longest recent jitter of any link, less what the link's own timeout has allowed for. |
| A doubling timeout, capped for silence | One doubling timeout. A lost route does not depend on it. |
| Resigning after 50 or 300 ms, unless half of the others were unhealthy | One timeout, and a successor's health counts once it has lasted 5 s. |

The bits of the score are unchanged on the wire, so members of 0.1.0 rank the same way. The [table of partial cuts](partial-cuts.md#duplicates-on-a-full-link) compares both versions, together with other
changes. Without a fault, stalls with a mean of 10 ms caused no handover in 60 s, against one or two before; with 15 ms, whose longest exceed 100 ms, both had three or four.
Counting an idle link's 10 ms between probes as jitter delayed every handover by as much, and failed `SimulatedBlipTest`.

A smoothed cost for each member, kept by every other one, was considered and not built: members would rank each other differently, and an election in which nobody ranks first waits 40 ms.
The module still has 52 named time constants, against 55; most belong to dialing and the repair of lossy links, and were not touched.

## Slow hosts

On separate machines, one or two hosts usually withhold several cores. Their links' jitter made every member wait for the full `handover_timeout`, although the sequencer was steady.
And a sequencer on such a host stayed, since only pauses above 40 ms counted against its health.

`LoadedGroup` with stalls of 4 ms on steady hosts; a slow host stalls half of the time, for 12 ms on average, and a second one for 8. Figures are in ms, on the steady members, as the mean and the worst of 12 seeds, or of 4 without a pause.

| Change | Case | Before | After |
|---|---|--:|--:|
| The wait follows the sequencer's link and the median one, not the worst | Commit gap of a pause, one slow follower | 129; 162 | 91; 123 |
| | Two slow followers | 137; 174 | 119; 148 |
| | All hosts alike, stalls of 10 ms | 99; 130 | 91; 111 |
| | Needless handovers in a minute there, two runs each | 2, 0 | 2, 3 |
| A sequencer that stalls often resigns | p50 with a slow sequencer and a slow follower | 23; 37 | 15; 15 |
| | p99 of those 15 s | 90; 111 | 66; 74 |

With thresholds of 30% for resigning and 10% for a successor, a real sequencer whose host withheld 2 to 4 cores stayed for 18 s, with orders of 9 to 23 ms instead of 8, and then chose a host that withheld one.
They are now 20% and 5%. A first sequencer also resigned 2 s after the founding, so a process does not in its first 15 s. Neither correction has run on separate machines.
Two of three other starts had an election within 2 s of the founding, one of them after a stall of 0.2 s whose [causes were found later](cold-nodes.md).

What remains of a gap on steady hosts is 35 ms of detection and 18 of election, in six one-way delays. With slow hosts it is the wait for the slowest member's link report, which a route through that member needs.
