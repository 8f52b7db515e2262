# A node whose links are all lossy

## Problem

A node that loses 30% of the packets on every link has a route to a quorum, but no relay helps it. TCP waits 200 ms for a lost
retransmission and doubles that, so its clients waited for up to 6 s.

## Options

Group layer only, five processes in network namespaces on one 8-core VM, Linux 7.3, 30% loss on all links from a follower for 3 to 4 s.
The figure is the slowest request on that follower, in ms.

| Design | 2,500/s, BBR | 2,500/s, CUBIC | 30,000/s, BBR | 30,000/s, CUBIC |
|---|--:|--:|--:|--:|
| `TCP_RTO_MIN_US` of 8 ms and linear timeouts | 202, 303 | 1,015, 1,818 | 352 | 2,867 |
| Datagram repair, first version | 21, 53 | 118, 96 (200 ms timeout) | 503, 278 | 2,293, 1,826 |
| Datagram repair, final | not repeated | not repeated | 37 to 162 in 8 faults | 313, 327 |

Between five machines at 12,000/s, it went from 806 ms to 138 and 87 ms.

The socket options alone need Linux 6.15 and BBR and still miss the target. They stay, for networks that block UDP. QUIC was rejected on
paper, since its congestion control also takes loss for congestion.

**The datagrams carry copies of the TLS byte stream**, and the receiver takes each byte from whichever path has it first. That needs
no keys, no second handshake and no deduplication above it, and the protocol does not know of it. TCP still carries every byte, so a
network without UDP behaves as before. A connection whose TCP is 4 MiB or 0.5 s behind is replaced.

## What went wrong

- **Repair hid the fault from the router.** A lossy sequencer looked healthy and stayed, which cost the other members 311 and 423 ms at
  30,000/s. A repaired link now counts as unstable, and a sequencer without a stable link resigns after 50 ms: 124 and 84 ms.
- **A 128 KiB window was too small.** The most often lost of 100 segments needs about five rounds. It is now 512 KiB.
- **Under CUBIC the stream stopped 1.1 MB ahead of TCP.** The guess was exhausted resend credit. Netty's TLS handler stops encrypting
  at the channel's water mark, so that mark is now the queue limit, and the connection computes its own writability.
- **Only the highest member id was slow in some runs.** It accepts all of its connections, some before it knows its peers' ports, and
  had recorded no port for them.
- **A stricter definition of loss lost.** Between machines, healthy links sometimes turn unstable during a returning member's backlog,
  probably because datagrams overtake a burst that TCP is only pacing, and the sequencer then resigns. Commit c56ce4a required TCP to stay
  silent and behind for 15 ms, and four heals had no such handover. But at 30,000/s, in six alternating faults each, a lossy sequencer
  then cost the others 96 to 360 ms instead of 48 to 125, and itself 79 to 737 ms instead of 57 to 88. It was reverted.

## What remains

With CUBIC at 30,000/s, TCP falls 4 MiB behind every 0.8 s, and each replacement of the connection can stall for 100 to 300 ms,
because a handshake is not repaired. Loss has since been [told apart from congestion](overload.md).
