# A standby at a round trip of 80 ms

## Problem

At 15,000 transactions a second a standby [lagged by 16, 19 and 30 s](replicas.md#measurements). That load needs 21 MB/s, and the peak load 42. The first guess was the kernel's send buffer, which lets one TCP connection carry 31 MB/s there.

Updates of 100 KB rows reproduced it on few cores: three members and a standby on the link of `scripts/measure-replicas`, with the bytes of each connection from `ss`. The machine was overloaded, which makes members look unfit more often.

## Three limits

| Limit | Evidence | Change |
|---|---|---|
| The feed's window stayed at its minimum | After a change of the source, a flat 6.7 MB/s, which is 512 KiB for each round trip. The lag grew to 13 s at 21 MB/s. **A send buffer of 32 MiB changed nothing.** | The link's delay comes from the echo of a digest, and is measured anew at the minimum. |
| The source changed every few seconds | Three members sent to it within one second. | A standby tolerates 500 ms of silence or unfitness, instead of 60 ms and none. |
| One connection carries about 31 MB/s | A plain TCP stream | A standby stripes its frames over four connections. |

The window shrinks while frames take 50 ms longer than the fastest did. A new source resends what the old one still had in flight, so the next report acknowledged its first frames within milliseconds.
From then on every true round trip counted as a queue. The simulator's load was far below 6 MB/s, and a replica's round trip is below the 50 ms.

| Not built | Why |
|---|---|
| `SO_SNDBUF` | Linux caps it at `net.core.wmem_max`, which is 208 KiB on most systems, and then stops tuning the buffer. |
| A sysctl file in the package | It helps neither the archive nor containers, and the receiver's buffer is the next limit. |
| LZ4 | [62% of the bytes](peer-compression.md) leaves 26 of 31 MB/s at the peak, and nothing for incompressible rows. |

## Result

Updates at 42 MB/s, with Linux's default buffers and BBR. The on-sale's own figures are in [replicas.md](replicas.md#measurements).

| Build | Steady lag | After a pause of the standby of 8 s |
|---|---|---|
| Before, with a send buffer of 32 MiB | Grows whenever the window has collapsed | |
| All but the stripes, one run | Grows by 0.1 s a second, since 39 MB/s arrive | |
| All but the tolerance, one run | 0.09 to 0.9 s, with frequent changes of the source | |
| All three, four runs | 0.08 to 0.23 s | 107 to 159 MB/s; current after 9, 4, 5 and 7 s |

The first of those runs changed its source while it caught up, and lost 2 s. The last two had Reno, a receive buffer of 6 MiB and an MTU of 9,000 and 1,500; a pause of their source caused a lag of 0.94 and 0.92 s.
**A step from no load to 42 MB/s, on nodes that had just started, caused a lag of 1.5, 2.2, 1.9 and 0.6 s**, which was gone within 6 s. The last run had the least contended cores. Packet loss was not tried.

A full copy still uses one connection, and was not measured at this distance.
