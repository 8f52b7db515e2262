# Write buffers in native memory, and a store that holds its rate

## Problem

On five 8-core machines held to 8 GiB, apply and the store took half of a node's CPU. Of 53,000 samples, compaction had 4,800, the drain 3,700, and reads that reach RocksDB 7,700 with
their workers. A ten-minute run on 10 GB fell from 27,300 to 21,000 transactions a second, wrote 7 KB for each, and throttled three nodes.

`ApplyBenchmark` had hidden two causes. It gave the store a ninth of the memory, where the heap's budget gives a real node buffers of 96 MiB and a cache of 287. And it had no refunds,
whose reads are cold. The third was the run's disk: 24 GB free of 252 is *low space*.

## Method

µs of CPU a writeset in `ApplyBenchmark`, on 10 GB of history. Two builds run unpaced at the same time, on two cores each of a shared machine, so both meet the same noise. Only the figures of one
row compare. Each pair ran once unless noted. Compaction has cycles of two million writesets, so a run's figure can be off by a quarter.

| Change, by itself | Millions | Reads | Write buffer | Drain | Compaction | All threads |
|---|--:|---|---|---|---|---|
| Heap buffers of 384 MiB for 96, and 5 files in level 0 for 16 | 8.4 | 18.3, 16.2 | | 7.6, 6.8 | 13.3, 12.0 | 56.7, 53.4 |
| Native buffers of 292 MiB, and a cache of 575 for 287 | 8.4 | 19.0, 16.5 | 3.3, 4.9 | 7.7, 7.7 | 14.3, 7.8 | 59.7, 51.6 |
| The gap behind appended rows stays cached, and cache-only reads that mostly fail are skipped (measured together, on cores that were 6% slower) | 6 | 15.2, 14.9 | | | | |
| The writer and the drain prefetch without checks, in two runs | 2.4 | | 5.2, 4.1; 3.5, 3.1 | 8.6, 7.8; 6.1, 6.1 | | |
| Not kept: 8 files in level 0 for 16 | 12 | 13.7, 14.4 | | 6.5, 7.0 | 8.2, 11.9 | 44.8, 50.8 |
| Not kept: huge pages for RocksDB's allocations | 4.8 | 13.2, 13.5 | | 6.7, 6.7 | 3.8, 3.8 | 40.0, 40.7 |

Disk writes fell from 2.9 KB a writeset to 1.7, or 2.0 in the longer run. On five machines without history, in builds with many other changes, the workers fell from 0.35 cores at 24,000 transactions a second to 0.18 at
31,400, and compaction from 0.33 to 0.22. The write thread rose from 5.2 µs to 6.8, before the unchecked prefetch.

**Wrong guess:** that a cold read's cost follows the files of level 0. Half as many gained nothing, and cost 3.7 µs of compaction. The gain of large buffers is that they rewrite the base level less often,
and end the merges within level 0, which took 14% of compaction.

## Where the buffers live

| Option | Assessment |
|---|---|
| A larger heap | Not built. The budget gives the store a sixth of any addition, and the collector needs slack for what survives. |
| Two large buffers in the space of three | Not built. The applier would wait for each drain in a catch-up. |
| Native memory, freed when its last snapshot closes | Not built. An idle transaction would retain it. |
| Native memory, with a validation after each read | Not built. A reader would follow arbitrary pointers, and a missed validation is a wrong answer. |
| Native memory behind a shared `Arena` | Chosen. Closing it makes the JVM fail each reader, which repeats its step. A missed case is an error. |

The memory comes from RocksDB's share, whose memtables now borrow from the block cache instead of having 512 MiB that were seldom used. The costs: a block cache of 1.1 GiB for 1.5, and up to three times
as much log to replay after a crash. The first was not timed. A node that was killed at 14,000 transactions a second
was ready after 4.8 and 5.6 s, against 2.5 to 2.9 s for an empty one.

A bulk load and an on-sale beside transactions of 8 s sent every drain through a memtable. The process then reached 6.0 GB, with four memtables or two, at which the node trims malloc's free pages.

`MemorySegment.copy` to or from an array calls `Array.getLength`, which is a call into the JVM when uncommon traps are off, so the chunks are `ByteBuffer`s. That alone did not make up the loss. A checked access has
four of ZGC's load barriers, so fewer misses overlap.

## Bulk loads

A writer that outruns the drain used to stop at each flush, now for longer. Loads of 7 GB:

| | Stops above 40 ms | Longest, ms | Thousand rows a second |
|---|---|---|---|
| No backpressure | 17; 10 | 421; 406 | 308; 280 |
| The speed of the last drain as a limit: the commit "Slow a bulk load evenly behind its drains and compactions", whose limit the next one removes | 10 | 258 | 325 |
| A delay that grows as the buffer fills. Chosen. | 2; 3 | 57; 47 | 255; 261 |

The last row alternated with the second run of the first, so it costs about 8% of the rate.

## Low space

Below a tenth of the volume, a node flushed every 2 s, whatever the size of its buffer. It also assumed that an earlier process had left deletions, and started a reclaiming pass that
[never ends under load](apply-redesign.md#what-failed). Now an interval that adds rows gets no early flush, a new store starts no pass, and a pass ends once the load has written as much as the upper levels hold.
The reserve counted a compaction of level 0 and two others, although only one runs when space is short; that was 1.5 of its 8.3 GB. The margin grew by 1 GiB for the larger buffers.
These causes were found by reading the run's metrics and the code. Their gain was not measured.

## What was not built

| Design | Why |
|---|---|
| Ingesting appended ranges into the last level | RocksDB puts no file below a running compaction that overlaps it, and that of level 0 spans all keys for most of the time. |
| Loading a missed row in the background, and repeating the statement on its event loop | RocksDB and the disk are most of a worker's time. The estimated gain is a fifth of it. |
| A smaller base level, by a larger ratio between levels | On paper it saves the on-sale a quarter of its compaction, and doubles that of uniformly random keys. |

## What binds

A compaction of level 0 costs 0.4 µs a key and 2.6 ns a byte, and is 70% of all compaction. It rewrites rows that were only appended, which only files for each index would avoid. RocksDB's table builder and JNI are
40% of the drain, and the misses on scattered entries another 30%.

**Catch-up is bound by the apply thread.** With a full queue and 3 to 4 idle cores, the separate machines applied 75,000 to 100,000 writesets a second, and 55,000 with three cores stolen. The 4 s at peak load need 90,000, and about 105,000
if routers then take 0.8 s to return. The profile of a real catch-up is flat: lock requests 29%, the commit's check and release of locks 17%, the window 24%, and decoding and prefetching 18%. A third of that
is checks whose verdicts the other members already have, but they do not send them.
