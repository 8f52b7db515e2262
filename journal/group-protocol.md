# The shape of the group protocol

## Problem

A handover must take little more than its detection, a blip elsewhere must cost nothing, and wiped disks and reconfiguration must
fit in without a second protocol. The alternatives below were rejected on paper; only the chosen design was built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Epochs | Paxos ballots: the owner's id is part of the number, and the candidate copies the best log | Raft terms need randomized timeouts against split votes, which would double the gap |
| Control messages | One repeated status | Separate request and reply pairs each need their own retry |
| Retransmission | Followers pull from any better log | Per-follower progress at the sequencer puts every catch-up on its links |
| Deduplication | A filter at delivery | At the sequencer, a successor would have to scan the uncommitted tail first |
| Resume state | The consumer stores it with its applied seqno | A group checkpoint would have to be paired with every store flush, snapshot and backup |
| Lost disks | A new incarnation is a new voter, admitted by joint quorum | Promises that carry known incarnations solve only the in-flight promise, and need a proof of their own |
| Membership at start | Scan the log after the store's position | A copy in the metadata is lost exactly when the log is damaged |
| Pauses | Timers count running time | Restarting each timer after a pause is easy to forget for one of them |

## Measurements

Simulator: five nodes, 2 ms round trip, 1 ms fsync, 500 writes/s with a barrier each, a 1 s fault, 20 seeds. The figure is the
slowest transaction on the other nodes, in virtual ms.

| Fault | Median | Worst seed | Handovers |
|---|--:|--:|--:|
| None | 10 | 13 | 0 |
| Follower isolated | 11 | 13 | 0 |
| Sequencer's disk stalled | 11 | 13 | 1 |
| Star around a follower | 61 | 71 | 1 |
| Sequencer starved | 76 | 80 | 1 |
| Sequencer paused or isolated | 100 | 110 | 1 |
| Sequencer receives nothing | 116 | 130 | 1 |

Five processes with TLS on loopback, group layer only, 30,000 messages/s of 1 KB, on an overloaded 32-core machine, one run: an 8 s
SIGSTOP of the sequencer cost two other members at most 141 and 150 ms. It was 192,000 entries behind, and delivered 221,000 in its first
second back.

## Wrong guesses

- A star cost one handover where the test expected none. The guess was that rerouting took longer than the timeout, so a member
  now answers a heartbeat at once after a gap. That did not change the count: the trace showed the sequencer resigning, on purpose, in favor
  of the star's center. The test's claim was wrong, and it now requires exactly that move.
- With the full 2 MiB window, a 128 MiB message delayed other origins by 65 ms on 100 MB/s links. A fragmented message now gets
  768 KiB. With 1 MiB, the size of the send buffer, a run reached 104 ms once origins sent to every member.
- Fragmenting was not enough for large messages: on real processes, 128 MiB commits still caused handovers. The guess was that
  the group's thread stalled while joining the fragments, so the consumer's thread now does that. Six commits still caused 6, 3 and 6
  handovers in three runs. The JVM took up to 760 ms to reach a safepoint while its heap grew; in one run with
  `-Xms3g -XX:+AlwaysPreTouch` there was no handover. This is open.
- Backing off the silence timeout up to 16-fold seemed safe. On machines whose processes pause for 100 to 300 ms by themselves, one
  warm-up had nine epochs, so a real blip soon afterwards could have gone undetected for 1.6 s. That timeout now at most doubles.
- Review found two holes that no seed had reached. A member could not form a quorum with members that were added while it was away.
  A backup from before other members were added could elect itself "unanimously". Both now have scripted tests.
- A bridge gave a blip p99 of 300 ms and more, which looked like a routing problem. With the group layer alone it delays no message
  by more than 81 ms. With SQL and five nodes on one 8-core machine, four successive bridges gave 791, 101, 89 and 47 ms at 1,000
  transactions/s, and 320, 61, 150 and 56 ms at 2,000. Idle CPU fell to 2% during the first, probably because the JIT recompiles paths that
  had never run.
