# A range cache that holds the on-sale

## Problem

Five machines committed 32,000 transactions a second for a minute and 24,000 for ten ([peak load](peak-load.md)). Longer runs load more events: each of five client
machines has 100 on sale, or 5 million seats. `ApplyBenchmark` had only 100, so no benchmark below SQL showed it. With 500, its store reads took 23 µs a writeset
instead of 13, and 16.5 with a cache three times as large. Through SQL a miss costs more, since the statement often runs again on a worker.

The cache had a quarter of the store's heap, evicted down to three quarters of that, and took about 50 bytes for a seat. Another quarter was reserved for the
second cache that each drain built beside the first.

## Options

| Option | Assessment |
|---|---|
| Pages outside the heap, taking memory from RocksDB's block cache | Not built. An idle cursor keeps a page for any time, so freeing one needs either a validation after every read or pinned memory. An error there is a wrong answer. |
| Changing rows inside a page | Not built. It saves a copy of 2 KB, about 0.5 µs a writeset, and needs the same validation. |
| Immutable pages, replaced in one lasting index | Chosen. |

The sealed buffer hides every key that its drain changes, so a reader of the whole buffer cannot tell an updated page from the old one. Only a reader at an earlier
version can. Each page therefore has the generation from which it is correct, and that reader treats a later one as a miss. This also gives long transactions the
unchanged pages, where they used to lose the cache at the first drain.

Three things followed. The cache gets the quarter that was reserved. A drain leapfrogs between the buffer's keys and the index, instead of searching the buffer for each page.
And pages must be disjoint, or an update would miss the hidden one, so a load that overlaps a page is discarded. Pages that cannot be updated are removed only at the end:
the page behind a table's last key is one of them, and every insert needs it.

A page is now one array without the common prefix of its keys, about 36 bytes for a seat, and one object instead of seven. An eviction retains seven eighths.

## Result

`ApplyBenchmark` with 500 events and 8 GiB, 100 s each, one after the other on four cores. µs a writeset in the last three intervals. The parts were not timed separately.

| | Reads | Background loads | Collector | Drain |
|---|---|---|---|---|
| Before | 24.7, 26.9, 25.3 | 1.5, 1.5, 1.3 | 2.9, 3.7, 3.0 | 9.7, 9.2, 9.9 |
| After | 14.9, 16.2, 16.2 | 0.7, 0.8, 0.8 | 1.5, 1.2, 1.5 | 8.8, 8.9, 9.1 |

The second row also wrote its table files through RocksDB's C interface, which [was not kept](capacity-roofline.md#what-was-not-built-or-kept). What remains of the reads: RocksDB 33%,
the page index and pages 25%, the write buffers 20%.
