# What a routed statement costs

## Roofline

A router took 330 µs for the 13 statements of a transaction, or 25 µs each, on machines that were half idle. Its profile on three of them:

| Part | Share | Floor |
|---|--:|---|
| `send` to the client, of which 25 points are the client's TCP input over loopback | 42% | One for each statement |
| `recv`, nearly all from clients | 15% | One for each statement |
| `epoll` and sleeping | 7% | Shared |
| `send` to the nodes, and TLS | 9% | Shared |
| Java, Netty and libc; no method has over 1.3% | 26% | About 2 µs of cache misses instead of 6.5 |

So TCP on the clients' side fixes about 14 µs, and the router is within twice that. **io_uring was not tried**: it saves entries into the kernel, not the TCP stack, and the default
seccomp profile of Docker refuses it, so it would need a fallback. A Unix socket would avoid the stack, and is the next step if routers ever bind.

On a saturated node the channels take about 12% of the event loops: 4 to 7 points for sending, 1 to 3 for receiving, and 4 for the session's state. The network outside the process takes 1.3 cores for all traffic.
A response has 68 bytes of header and status among its 315. Most of the rest are column definitions. Compression would remove those, but a batch mixes the data of all sessions, and its size would tell one about the others.

## Packets

[Larger batches](router.md#larger-batches) had seemed to gain nothing, in runs that followed each other on a growing database. Here the variants changed every 2 s by the wall clock, within one closed loop at 31,000 transactions a second
on five 8-core machines. The figures are the coefficients of a regression over 74 slices, with a level for each 12 s. The same analysis of a run without variants gave up to 2.3%, over 21 slices.

| Variant | Rate | Write p50 | p99 |
|---|--:|--:|--:|
| Standard error | 1.0% | 1.0% | 2.5% |
| Both ends send after 1 ms of a batch: the commit "Send a channel's frames during a long batch", which the next one removes | −2.6% | +0.6% | −1.2% |
| After 0.3 ms | −4.6% | +3.0% | +4.8% |
| A ping every 30 ms instead of 10 | +2.0% | −1.8% | −1.5% |

The guess behind the first two was that router and node take turns, since a ping's round trip was 15 to 20 ms. It was wrong: packets cost more than the overlap gains.

Fewer pings were not adopted. Their gain is twice its standard error, and an isolated node shows only after two heartbeats, so its failover would start about 30 ms later.

## Next

These figures suggest the opposite change: at most one write of a channel in 1 to 2.5 ms under load. **It has not been measured in this way.** It needs separate machines, since a packet over loopback costs far less.
