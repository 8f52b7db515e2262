# The statement path

## Problem

The SQL event loops are a node's largest cost: 400 to 450 µs and 90 KB of allocation for the 13 statements of an on-sale transaction and its reads,
through a router. [Tuning single sites](event-loop-cache-misses.md) had stopped paying. The aim was half of that CPU time, and 20 KB for a write
transaction. **Both are missed.**

## Method

Each variant is a cluster of one node with one saturated event loop, its own router and its own client, in a closed loop. The variants run at the
same time, so a slow minute slows all of them. Figures are the loop's user time and allocated bytes for each 13 statements, after 45 s or more of
warm-up. Identical variants differed by 1% on reserved cores. The sysbench, Connector/J and direct runs shared busy cores, where they differed by 5%. The routers' failure timeout was raised, because a saturated loop otherwise makes them move sessions.

## Where the time goes

The VMs have no performance counters, so 93,000 timer samples were classified by the instruction that precedes them.

| Sample follows | Share |
|---|--:|
| A load | 60% |
| The entry of a method | 9% |
| Arithmetic, branches and calls | 10% |
| A store, an allocation's prefetch or an atomic instruction | 3% |
| Kernel and native code | 17% |

The worst single load has 1.2%, and a typical first access to one object of the connection 0.4 to 0.7%, or 120 to 200 ns. The sampled methods have 5 MB
of machine code. Even an object that the loop created a few milliseconds earlier, before a barrier, is out of the cache again.

## Wrong guesses

| Guess | Experiment | Result |
|---|---|---|
| Allocation is the cost, so the execution's objects should be pooled | 27 KB of extra garbage for each transaction | 368 against 363 µs. The 8 KB that a pool could save are worth 0.5%, and a reused object can receive a late callback of its previous statement. Not built. |
| Instruction cache misses are the cost | Sorting each batch of about 60 requests by the start of their text | 363 against 363 µs |
| Overlapping the misses of 16 connections beats overlapping those of one | Both, on arrival only | 382 and 386 against 398 µs. The difference does not justify deferring requests. |
| The compiler's flags are the cost | The default trap limits | 395 against 422 µs, [as before](jvm-settings.md) |

The parallel collector with huge pages and compressed references took 336 against 422 µs. That is as much as all changes below, but a collector that pauses [was rejected](jvm-settings.md).

## Changes

Each row is one run of 15 to 70 s. The rows have different baselines, because the machine's load changed between them.

| Change | Load | Before | After |
|---|---|---|---|
| Shared settings, shapes and export, not timed separately | On-sale | 388 µs, 93 KB | 335 µs, 80 KB |
| Stored cells | sysbench's prepared point and range queries in autocommit, for each statement | 22.3 µs, 7.9 KB | 20.2 µs, 4.6 KB |
| Prefetch | On-sale, 1,000 connections | 304 µs | 289 µs |
| The same with one more dependent load | | 327 µs | 316 and 320 µs |

The whole, against `e44d2d8e`. It includes the transaction table and the store's changes of the same period, and the removal of the launcher's commands for
lambda allocation. Restoring those gave 273 against 289 µs.

| Load | Before | After |
|---|---|---|
| On-sale through a router, 1,000 connections | 388 µs, 93 KB | 305 µs, 67 KB |
| Its writes alone on 200 direct connections, for each 13 statements (two transactions) | 312 µs and 230 in the kernel, 95 KB | 290 µs and 212 in the kernel, 74 KB |
| Connector/J with its defaults through a router, on another schema, for each statement | 31.9 µs, 5.8 KB | 26.3 µs, 3.9 KB |

- **Shared settings.** Each routed response visited a dozen objects to learn that the session's settings were unchanged. They now report their changes
  to one counter. The variables that every statement reads are one interned record, and sessions of an account without roles share its instance.
- **Shapes.** The hash reads eight bytes at a time. Numbers and strings without escapes are read from the request's bytes, and other literals go to the
  lexer one at a time, so there is no second lexer. The template holds a weak reference to its plan, which replaces a per-loop cache: it is read-only between refreshes.
- **Stalls in `PlanCache.getPlan`.** Every 15 to 30 s each loop planned each statement again, in code that runs too seldom to be compiled. One statement now
  does that on a worker. The effect on the tail was not measured.
- **Export.** A request is read from its frame, and status, record additions and rows are encoded in one buffer for each thread. The response digest is the thread's too.
- **Stored cells.** The scan of a plain query keeps the stored row, and the encoder copies its strings and prints its numbers. Inside a recorded
  transaction the row is still decoded, because a replay with another plan must compute the same digest.
- **Prefetch.** An [earlier attempt](event-loop-cache-misses.md) gained nothing. This one reads the 26 objects from one array, and does so
  again after the request queue and after each wait. [Its loads of single objects had no effect.](query-batches.md)

## What remains

Reaching the array still takes three dependent misses, up to three times for each read. Merging the connection's classes into a few large ones would
remove perhaps 5%, at the price of the module boundary. Half of the loop's time is outside this path: the store about 17%, transactions, locks and validation 20%,
the channel's TLS and socket 10%, and waking the group thread 3%.
A write transaction allocates about 37 KB. A tenth of that is the walk through the versions of the `AUTO_INCREMENT` maximum, back to the transaction's snapshot.
