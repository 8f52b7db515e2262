# Testing the executor with forced fallbacks

## Problem

A `DELETE` [lost rows](bugs/not-exists-misses-rows-without-memory.md) when a hash table was abandoned. The differential tests had run thousands of such statements, but on tables of 20 or
4,096 rows on an idle node, where no fallback is needed.

## Inventory

| Kind | Fallbacks | Forced by |
|---|---|---|
| Spills | Sort, `DISTINCT`, new groups, growing groups, `COUNT(DISTINCT)`, window partitions, correlated rows, hash tables | `Fallback`, at the operator's own test of the memory |
| Other uses of memory | Abandoning a hash table, truncating a sort, reading a deleted row again | `Fallback` |
| Adaptive switches | Lookups to a hash table, index order or sort, the choice among ranges, a seek instead of steps | `Fallback` |
| Threads | Leaving the event loop after the row budget | `Fallback` |
| Lower layers | A cache miss, a restart at a lock or at the confirmation, a conflict with a retry or replay, a read barrier instead of speculation, a hot counter | Decorators of the store and the transaction |

The store's caches and its counts of entries are outside this test, which uses the memory store. A plan from the cache is compared with MySQL by `DifferentialTest`.

## Options

| Option | Result |
|---|---|
| Fill the memory pool, as `SpillTest` does | An operator spills only above 2 MiB, so each case needs 30,000 rows; 17 statements take 11 s. It forces all operators at once, and no switch. |
| Compare the forced server with MySQL | It would start another MySQL, for answers that `DifferentialTest` has compared already. |
| Compare two servers in the test's process | Chosen: 59 s on three shared cores, for the scripts and two seeds of eight workloads. |

The product pays one call of a constant predicate at each point. Each statement draws its own probability for each fallback, often zero: with one rate for all,
a cache miss would move nearly every statement to a worker before any other point on the event loop, and a forced spill would always hide a later abandonment.

## Locks and verdicts

Equal answers did not show that [a cache miss dropped a lock](bugs/uncached-parent-gets-no-reference-lock.md). `ForcedFallbackLockTest` therefore forces only the fallbacks that keep the access path, probes every row
with `NOWAIT` from a second connection, and compares the outcome of the commit after a concurrent deletion. Before the fix it found 9 differences in 100 transactions. One node has no concurrent writesets, so
`LargeWritesetVerdictTest` forces the path of large writesets at the certifier instead.

## Results

- With the fix of that loss reverted, 5 of the 50 tests fail, among them a script and a generated upsert.
- The default seeds took each fallback at least 17 times. The test fails if one is never taken.
- 100 other seeds of each workload at 30% of their length, and 25 schedules for each script, found no wrong answer.
- Two scripts had other outcomes, which the manual allows. A second execution of `VALUES (NULL), (50000), (NULL)` leaves a gap in the generated ids, and a transaction with DDL on a temporary
  table gets 1213 instead of a replay. These two scripts run without those interruptions.
- A first forced conflict rolled the transaction back, after which `beginRetry` failed. A real conflict keeps the locks, so the decorator leaves the transaction open.
