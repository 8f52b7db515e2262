# The peer transport

## Problem

A cut or lossy link must be bypassed before the 100 ms handover timeout, and traffic must resume right after a heal. TCP does
neither: it reports no loss, and its backoff turns a 1.9 s cut into 3 s.

## Design

- **Probes travel on the TCP connections themselves**, every 15 ms, on both the control and the bulk connection. UDP probes
  would measure loss directly, but they need their own authentication and firewall rule, and they report a healed link while
  its connection is still in backoff. They were not built.
- **Silence is the only signal.** The expectation was that loss would need `TCP_INFO`. It does not: at 30% loss a connection
  soon stalls for 45 ms, and a doubling hold-down then keeps the link out of the routes.
- **The hold-down is cleared if the whole member was unreachable.** Otherwise a member that returns from a pause would send its
  catch-up through whichever link happened to become stable first.
- **Source routes**, so that members with different link states cannot form loops.
- **Overlapping dials every 40 ms**, slowed to 250 ms once TCP connects. The kernel of a paused process accepts connections, and
  the process would otherwise wake to hundreds of TLS handshakes.
- **One thread** does socket I/O, TLS and the protocol, with one write per connection and iteration.

## Measurements

Five transports in one JVM and one network namespace, MTU 1500, BoringSSL, nftables faults of 1.9 s. Member 0 sends 30 MB/s to
each peer in two runs, and only heartbeats in the third. The gap is the longest interval without a frame from member 0 at
member 1.

| Fault | Gap, ms | Path changes at member 0 |
|---|---|---|
| One-way cut from 0 to 1 | 46, 52, 41 | 2 in each run: out and back |
| 30% loss from 0 to 1 | 36, 16, 22 | 2 in each run |
| All links cut | ends 46, 46, 25 after the heal | 8 to 11, for four peers |

The sender's thread used 17% of a core for 120 MB/s, and each receiver 8 to 10%. Probes, heartbeats and the 5 ms tick cost an
idle member 5 to 7% of a core on this VM, which is the price of the short detection time.

The timeouts and the handling of loss have changed since: see [failure-detection.md](failure-detection.md) and
[packet-loss.md](packet-loss.md).
