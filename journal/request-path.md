# The cost of a request

## Problem

At peak a node answers 80,000 to 90,000 statements a second. The design allows 1.2 cores for their network calls, 13 µs each.
The method of the comparisons is that of [jvm-settings.md](jvm-settings.md).

## Roofline

A request needs one `recv` and one `send`. On loopback `send` also runs the receiver's TCP and wakes its thread. On the test
VMs an event loop under the on-sale spends 22 to 43 µs on a statement, depending on the host, so 90,000 need 2 to 3.9 cores.

| Part of an event loop | Share |
|---|---|
| Kernel: `send` 32%, `recv` 5%, polling and wake-ups 6% | 43% |
| Execution, about half of it in the store | 27% |
| Scanning the text and finding the plan | 5% |
| Validating and encoding commits | 4% |
| Netty, the session, the barrier and the codec | 21% |

The kernel alone takes 0.9 to 1.7 cores. In the last row no method exceeds 1.5%, and the largest are first accesses to a
connection's objects, which suggests [cache misses](event-loop-cache-misses.md).

## Changes

| Change | Result |
|---|---|
| Direct socket writes, decimals without strings and a cheaper plan key (measured together) | Event loops 1.19 / 1.29 / 1.22 cores against 1.25 / 1.39 / 1.26 |
| `send` for those writes | The first version called `write`, whose file layer was 7% of the call in the profile. |
| Only the start of a sort key for a sort prefix | Whole keys were 6% of the event loops in `oltp_read_write`. Not timed by itself. |
| io_uring with multishot receives and a buffer ring (commit `b0b0a2d`; measured before direct writes) | 1.23 / 1.26 / 1.26 cores against 1.20 / 1.18 / 1.33. Entering the kernel is not the cost. Removed. |
| Sleeping up to 300 µs between polls | 1.24 / 1.20 / 1.26 cores against 1.19 / 1.21 / 1.30. The client saved 5 to 25%, but the sleep would count as the server's latency. Not adopted. |

Event loops of one node on 4 cores in a cluster of three, closed loop, consecutive runs. The default is three for four cores.

| Loops | On-sale transactions/s | `oltp_point_select` queries/s |
|---|---|---|
| 2 | 4,696 / 4,684 / 3,558 / 3,433 | 82,052 / 70,823 |
| 3 | 4,678 / 2,177 (its peers stalled) / 4,092 / 4,170 | 111,510 / 88,331 |
| 4 | 5,809 / 4,513 / 3,961 / 4,625 | 103,828 / 92,446 |

## The load generator

One saturated client core drove 3,400 to 6,100 transactions a second, which is 45,000 to 81,000 requests. 75% of its time is in
the kernel and no Java method exceeds 1.5%, so only its thread count changed. Seven cores reach peak load on the faster hosts alone.

## Schema changes under load

After a change every session loaded the catalog and planned its statement, and a transaction with an older snapshot planned
each of its statements. One session now does each piece of work, the previous plan is kept, and an expired plan serves until its
replacement is ready. The expected gain did not appear. At 1,500 transactions a second, with a `CREATE TABLE`, `ADD COLUMN` or
`CREATE INDEX` every 3 s, the worst second had a p99 of 299 / 521 / 474 ms against 373 / 847 / 327 ms before, and 113 to 249 ms on a
faster host. The optimizing compiler uses 0.3 to 0.4 cores meanwhile, but disabling speculative traps left the spikes at about 170 ms.

## Many connections and overload

All clients use one node of three, on 4 cores. No run had a view change, a failed request or a wrong answer. The two other nodes
shared 4 cores with the clients, and the sequencer changed a few times in each run.

| Case | Result |
|---|---|
| 10,000 simultaneous logins with one query each, beside 1,500 transactions/s | 3.4 / 3.2 / 3.5 s; the transactions' worst second had a p99 of 400 ms |
| The same with TLS | 12.7 (cold) / 6.7 / 5.4 s; 1,573 ms in the first and 466 ms later |
| Capacity: closed loop, 384 connections | 4,065 / 4,028 transactions/s |
| 10,000 transactions/s offered on 2,000 connections | 4,273 / 4,468 |
| The same on 10,000 connections, on two hosts | 3,684 / 3,778 |

In pairs on a single node, with 8,000 transactions a second offered and the client's core saturated too:

| Busy connections | Transactions/s | With 384 at the same time |
|---|---|---|
| 2,000, a fifth of 10,000 | 6,070 / 4,622 / 3,548 | 5,189 / 5,686 / 3,412 |
| 10,000 | 3,228 / 3,383 / 3,342 | 4,805 / 4,483 / 3,807 |

With all 10,000 busy on one node, throughput is 67 to 88%, which misses the target of 90%. The profile has no new hot spot:
validation covers older snapshots (4%), and young collections take 0.18 cores, not 0.05.
