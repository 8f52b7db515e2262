# Query batches, and prefetches that work

## Problem

The SQL event loops are the largest part of a node's CPU: 330 µs for an on-sale transaction and its reads [at full size](where-the-time-goes.md). The aim was half of that.
**It is missed: a saturated loop gains 12%, and one at a low load nothing.**

## Method

`scripts/measure-event-loop` runs each build as one node with its own router and 2,000 connections. The builds run at the same time, and their loops share one core. On the shared 32-core VM the
same build took 130 to 260 µs within one run, so only the figures of one interval are comparable. They are the loop's user time for 13 statements.

The VMs have no performance counters. A profile with the address of each sample, and the disassembly before the frequent ones, tells cache misses from computation. Method names alone mislead:
the profiler charged misses of a prefetch loop to the login code that was inlined beside it.

## Roofline

The floors are estimates, for three instructions a nanosecond, and misses of 130 ns of which ten overlap where their addresses are known. The measured column divides a profile of 150 µs among the statements.

| Statement | Count | Instructions | Cold lines: dependent + independent | Allocated bytes | Floor, µs | Measured before, µs |
|---|--:|--:|--:|--:|--:|--:|
| Autocommit read of a key or a short range | 6.7 | 3,000 | 8 + 6 | 400 | 2.1 | 7.4 |
| `BEGIN` | 1 | 600 | 1 + 4 | 100 | 0.4 | 4.5 |
| Locking read or write, with its lock request | 4.3 | 7,000 | 10 + 30 | 2,000 | 4.0 | 16 |
| `COMMIT` | 1 | 7,000 | 4 + 60 | 2,000 | 3.6 | 18 |
| TLS and the socket, for batches of 20 frames | | | | | 10 | 11 |
| A transaction with its reads | 13 | 58,000 | 100 + 230 | 13,000 | 45 | 150 |

Of 80,000 samples, 47% fell on 359 instructions, mostly after a load or in the kernel. The others were spread over 19,000.

## Changes

| Change | Before, µs | After |
|---|---|---|
| Autocommit queries without their sessions (`QueryBatch`) | 159, 158, 159; 230, 225, 254 | 157, 152, 154; 223, 218, 228 |
| The same, with prefetches of a transaction's objects and of the next 16 frames' streams | 200, 185, 151 | 176, 173, 140 |
| The same, with prefetches that the compiler cannot remove | 175, 220, 183, 135 | 162, 186, 160, 118 |
| The last build at 1,000 transactions a second, with the kernel's time | 355, 353, 353 | 363, 350, 336 |
| A batch's statistics at its end, and a direct comparison of locks' keys | Not timed. They were 1.8% of the profile. | |
| Direct connections, which have no batches (`--direct`): no gain | 193, 185, 180, 159, 147, 154 | 196, 198, 186, 155, 152, 149 |

**A batch** has one snapshot for up to 32 queries, and reads an `IdleSession`, a summary that the previous request left. The plans, operators and encoders are the ordinary ones, so there is no second
executor. Its context throws for anything that needs the session, and the session then executes the query. The guess was a gain of 17%, the share of a read outside the store. But most of that share was
cache misses, and the three objects that a batch still writes cost 4% by themselves: the next atomic instruction waits for each store.

**Prefetches of typed objects had never had an effect.** `object instanceof Prefetcher` loads the object's header only if the compiler does not know its class. After inlining it did, except for the elements
of an `Object[]`. The misses that a new prefetch should have removed were still in the disassembly. All prefetches now read an array opaquely.

## Without a gain

| Attempt | Result |
|---|---|
| Descending the write buffers and the page index for all keys of a batch together, before the queries run. It is the commit "Try to overlap the store's cache misses of a query batch", and the next one removes it. | 168, 162, 140, 189 against 154, 155, 134, 188 µs. The store fell from 19.3 to 16.4% of the profile, and computing each key twice took that back. A read of several keys that returns their rows might gain 3%. |
| Polling at most every 0.5 or 1 ms, at 830 transactions a second | 396, 382, 387 and 369, 367, 358 against 386, 406, 381 µs with the kernel's time. A batch of ten statements still runs the code of each kind once. |

Not built: prepared statements in batches, whose plans and parameter types are in the session's own objects; and merging the connection's classes, since most of the small objects share a cache line with their owner.

## What stands in the way

| Part of a saturated loop | Share |
|---|--:|
| Store reads | 19% |
| Executing writes and locking reads, and computing key ranges | 14% |
| Prefetching about 50 objects in each of nine visits, and dispatching | 13% |
| Locks, validation and the writeset | 11% |
| TLS, the socket, and waking the group thread | 10% |
| Batches, without the store | 9% |
| The statement pipeline and its waits | 9% |
| Responses, and the export for the router | 7% |
| Shapes | 3% |

Removing the whole of any row would gain less than a fifth. [The collector's barriers and the trap limits](jvm-settings.md) cost 20% and 10% across all of them.

**Three loops cost 1.8 times as much as one at the same load**, probably because a loop that sleeps often finds its code out of the caches after each wake-up. Two nodes ran at the same time, at 1,200 transactions a second each, on
four cores of an overloaded machine:

| µs with the kernel's time | One node | The other, with three unpinned loops |
|---|---|---|
| One loop | 315, 307, 305 | 555, 575, 580 |
| Three unpinned loops, in the next run | 487 | 540 |
| The same three, then pinned to one core | 409, 392, 396 | 578, 610, 610 |

At full size the six loops of a node are 22 to 32% busy, but **sharing cores did not pay there**: on five saturated machines, loops in pairs made 0.94 (0.85 to 1.03) of the rate with one loop a core.
Fewer loops were not tried at full size. They would limit a read-only load.
