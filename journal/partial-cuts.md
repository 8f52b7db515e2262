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
