# Cache misses on the event loops

## Problem

A saturated event loop spent about 500 µs on an on-sale transaction of 13 statements: 190 in the kernel and 310 in user code. The aim
was 350. [The profile](request-path.md) is flat.

On the test VMs a dependent load from a random page of 1 GiB takes 450 to 520 ns, or about 300 with huge pages, against 6 to 14 ns within 1 MiB
(one run, on a busy host). One such miss in each statement is 1.3% of the loop.
The user time of a statement equals about 50 of them. [statement-path.md](statement-path.md) continues from here.

## Method

Consecutive runs of nearly the same build gave 482 to 708 µs. The variants therefore ran at the same
time as the three nodes of one cluster, each with one event loop and 160 connections in a closed loop. Figures are µs of the loop's CPU per 13
statements over 15 s. Three figures are three 8-core VMs, with the variants rotated among the nodes. Differences below 3% are noise.

## Result

Together the changes save 8%, which misses the aim. A saturated loop takes 410 to 595 µs on the VMs, and about 600 at 55% utilization.
Three runs on a busy 32-core machine, each with two nodes of one variant and one of the other:

| Build | Total | User time |
|---|---|---|
| `46b0f04` with the changes below reverted | 557, 590 / 566 / 538, 550 | 332, 366 / 343 / 328, 344 |
| `46b0f04` | 506 / 528, 537 / 491 | 300 / 313, 330 / 282 |

| Change | User time before | After |
|---|---|---|
| Shape templates, one barrier waiter per loop, adjacent frequent variables, keys built in place, a lazy write buffer and batched sends | 433 / 312 / 314 | 412 / 303 / 273 |
| One read buffer per loop | 412 / 303 / 273 | 403 / 285 / 265 |
| Pooled response arrays and lazy read sets (one run) | 284 | 265 |
| One future less for a first snapshot, and no lookups of a writeset's own writes | 367 / 257 / 255 | 363 / 251 / 240 |

The changes of a row were not timed separately. In the profiles of the first, scanning fell from 5.2% to 3.5% and the barrier from 1.7% to 1.0%.

## Without a gain

| Attempt | Result |
|---|---|
| Sending the responses of up to 500 µs together (commit `c7cbff2`) | Kernel 215 / 177 / 166 against 221 / 186 / 180, but in total 585 / 431 / 415 against 574 / 437 / 430. At 55% utilization, 624 / 593 / 616 against 625 / 599 / 605. It delays responses. Removed. |
| Reading 16 sockets before executing any of their requests | 499 against 513 in total, one run |
| Loading a connection's 25 objects in one pass first, so that their misses overlap | 513 against 500, one run. The pass took the 2.3% that the later accesses saved. |
| Polling at most every 500 µs, at a fixed rate | 608 / 595 against 596 / 608, in consecutive runs |
| Compact object headers | User time 400 / 284 / 303 against 412 / 287 / 288 |
| `UseTransparentHugePages`, which the kernel's default denies to ZGC's heap | 397 / 283 / 294 against the same |
| Prefetching further ahead of allocation | 387 / 272 / 275 against 389 / 268 / 270 |
| Less inlining, for smaller code | 408 / 295 / 291 against the same. More inlining gave 255 and 263 against 256. |
| No unrolling or other duplication of loops | 381 / 284 / 282 against 379 / 284 / 310 |

The compiler's default trap limits gave 349 / 245 / 273 against 379 / 284 / 310. [The launcher gives that up](jvm-settings.md) for the first blip.

## What remains

| Part | Share |
|---|--:|
| Kernel | 45% |
| Store | 13% |
| Session | 9% |
| Transaction, locks, validation and writeset | 10% |
| Netty and the wire protocol | 10% |
| Executor, expressions and codecs | 8% |
| Shape | 4% |

About 20 of the kernel's 45 points are the receive processing of the client's socket, which loopback runs inside the server's `send`.
A remote client does that itself, and the server's machine instead receives the requests in its interrupt handlers.

## Other clients

Single runs with 64 connections on two loops, each with only part of these changes.

| Client | Event loops | Largest parts |
|---|---|---|
| `oltp_point_select` | 28 µs a query, 10 of them in user code; the group thread adds 8 | `send` 52%, RocksDB 9% |
| `oltp_read_write` | 979 µs a transaction | `send` 37%, collation keys 5% |
| Connector/J with its defaults and autocommit toggling | 332 µs for three reads and a short transaction with TLS, and 261 without, in consecutive runs | Socket calls 53%, TLS about 15% |

The aborts of `oltp_read_write` are [real conflicts](isolation-cost.md): another commit changes one of the 400 rows of a transaction's
range reads. Committing it anyway would order it before a commit that readers may have seen already, and read-only
transactions are not certified, so that is not serializable. Only shorter transactions or `REPEATABLE READ` lower the rate.
