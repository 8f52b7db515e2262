# Partial cuts at high load

## Problem

At 17,000 transactions a second, one-way cuts, lossy links and flapping links had a blip p99 of up to 596 ms, with commit gaps of at most
40 ms. The candidates were slow rerouting, resends, an early return to the direct link, TCP's timeouts and deoptimization.

## What the traces showed

Link reports, requests for payloads, fetches, resends and pauses of the group thread were logged, beside each thread's CPU time.

- **Rerouting is not the cause.** With the group layer alone at 20,000/s between five machines, a one-way cut, lossy links and a bridge
  delayed no request by more than about 80 ms. Returning to the direct link costs at most one resend.
- **A high blip p99 mostly has no blip in it.** With five nodes and the on-sale on one 8-core VM at 3,500/s, the worst 100 ms of the second
  before a blip had a p99 of 83 to 541 ms, and the blips had 111 to 350 ms. Later in another run at the same rate, the figures were 25 to 48
  and 25 to 30 ms. A run with 1 to 3.6 cores stolen by the host had up to 1,193 ms. The runs at 17,000/s were not repeated, so this is the
  probable cause of their figures, not a proven one.
- **Deoptimization is small.** Three blips discarded at most five compiled methods on a node for reasons that came from the blip.

## Defects found

| Defect | Change | Gain, group layer only |
|---|---|---|
| With an 8 ms retransmission timeout, TCP on a lossy link falls behind without ever being silent. One such link was used for 190 ms. | Three retransmissions in a tick start the datagrams, whose gaps show the loss. | Slowest request in seven lossy faults at 24,000/s: 20 to 48 ms against 33 to 75. The machine was slower during the second series. |
| When a relay paused, the members behind it had no route, and their frames went into the cut direct link. | They keep the last route for 200 ms. | With a pause of 80 ms every 0.6 s: 3 to 11 fetches against 25 to 37. The slowest request did not measurably change. |
| A stall of 30 ms made links unstable for 500 ms, and a sequencer with such links resigned after 300 ms. | A brief stall is held down for 200 ms. | Not measured alone. |
| At a handover both sequencers referred to one payload, and the first reference consumed it. | Payloads are cached by epoch. | Saves a round trip; not measured alone. |
| After a pause, a member asked for the stale stream's payloads one gap at a time. | It fetches instead once it is 8,192 entries behind. | First commit after a 3 s pause: 191 and 315 ms against 419 and 314. |
| The highest id became the sequencer even while it served the backlog of its own blip. | Members that were recently behind or paused go last. | Not measured. |

All runs used BBR. The repair's new start, which mirrors 16 KiB until it sees a gap, has not been measured with CUBIC.

## The on-sale, before and after

**These changes gave no measurable gain in blip p99.** Five nodes and the client shared one 8-core VM at 2,200/s, which lost about one core to
its host and saturated near 3,000/s. Each run had five blips of 1.9 s on the sequencer, in this order. The builds alternated, and the newer one has
many unrelated changes.

| Blip p99, ms | `c761dfd` | After |
|---|---|---|
| Worst 100 ms of the second before the first blip | 162, 264, 129 | 377, 289, 352 |
| One-way cut | 161, 195, 124 | 980, 345, 631 |
| Lossy links | 214, 129, 82 | 92, 126, 182 |
| Chain | 169, 141, 159 | 114, 201, 282 |
| Inbound cut | 134, 79, 82 | 104, 70, 126 |
| Flapping links | 93, 68, 83 | 124, 101, 73 |

The first blip was worse in all three runs, and so was the time before it, while the nodes were still compiling. The runs do not separate the
fault from its position. The difference [did not reproduce on three other VMs](first-blip.md).

## A chain of nine under load

On nine separate machines at 14,400 transactions a second, all eight chains missed the target, with a blip p99 of 252 to 4,460 ms, while the
p99 before them was 87 to 369. So not every high figure is the machine's. `SimulatedRelayLoadTest` reproduces it: 18 MB/s of writesets, and links
with 4 ms of delay. The table gives the slowest transaction of a 2.2 s chain in ms, and the MiB that were fetched.

| Variant | Links of 23 MB/s | 28 MB/s |
|---|--:|--:|
| Before | 2,373; 122 | 2,265; 64 |
| Fetch from direct neighbors first | 2,319; 137 | 2,128; 127 |
| Wait five times as long for a relayed stream before fetching | 2,899; 112 | 2,694; 45 |
| Both, and one fetch at a time through a relay | 2,976; 92 | 2,804; 65 |
| Both, and any source's reply counts as progress | 2,790; 96 | 2,728; 58 |
| **Multicast the sequencer's queued frames** (`d93f8b04`) | 368; 6 | 312; 5 |
| That, and direct neighbors first | 354; 4 | 322; 7 |
| That, and the longer wait | 419; 5 | 559; 5 |

The wrong guess was that duplicate fetches caused the congestion; they were its result. The sequencer multicast a frame only to members
without a queue. The burst after a handover filled one link, after which each of the four members behind it got a copy of its own, so the link
never drained. Five members, or links of 40 MB/s, did not show it. The variants for fetches were not committed.

Twice in the same run the deposed sequencer alone stalled until its one-way cut or lossy links ended, for 10 and 4 s. Both times its only
good link led to the same slow machine. The simulator does not reproduce that, even with a 200 ms outage of the link, and the cause is unknown.

## Back-pressure at relays

A sender sees only its first hop, and a relay's queue grows to 16 MiB and then drops packets. That was the suspect for the stall above. It was
reproduced in the simulator with the load of `SimulatedRelayLoadTest`, 18 MB/s and 3,000 entries/s. The sequencer keeps one link, whose inbound
direction is slow, and its relay pauses for 200 ms. The other links have 200 MB/s.

In the experiment, a relay told its neighbors which of its paths were full. The table gives the slowest transaction in ms, and the member's lag in
entries after 3.2 s. The simulated queue had no limit.

| Who waits for a relay's full path | 15 MB/s | 20 MB/s | 22 MB/s |
|---|--:|--:|--:|
| Nobody, as before | 3,330; 2,435 | 1,698; 331 | 1,185; 16 |
| Fetches, payload replies and the stream | | 2,526; 3,921 | 1,579; 2,206 |
| Fetches and payload replies | 3,714; 8,998 | 1,534; 87 | 1,138; 15 |
| Those, the stream and the origins' multicasts | 3,272; 4,081 | 1,759; 914 | 1,276; 0 |
| Fetches, replies and multicasts | 3,313; 4,184 | 1,790; 1,036 | 1,236; 0 |

The last variant, which is the commit "Signal a relay's full paths to the senders", was run again with the queue limited to 16 MiB, for 5 s. These are
the slowest transaction and the seqno that the member reached, of about 15,700.

| | 6 MB/s | 12 MB/s | 19 MB/s |
|---|--:|--:|--:|
| Without | 6,989; 941 | 5,821; 7,877 | 1,838; 15,636 |
| With | 5,758; 1,669 | 5,085; 6,391 | 2,435; 13,329 |

So a stall until the fault ends appears whenever the one remaining link is slower than the load, with or without back-pressure: the member cannot
reach the position of any barrier. That fits the slow machine in the real runs, but was not confirmed on one. Back-pressure made a link that can just carry the load
worse, probably because a skipped payload has to be requested, and the reply then waits too. It was removed. A full queue now logs a warning.
Each figure is one deterministic run.
