# The decline over ten minutes, and the backlog of compaction

## Problem

Five 8-core machines, each held to 8 GiB, committed 31,700 transactions a second in minute 2 of a closed loop, and 23,000 to 28,700 from minute 6 on. The counters and a profile at 400 s show:

| Cause | Minute 2 | Later |
|---|---|---|
| Compaction | Level 0 and the base level held under 2 GB, so little was due | 9 to 18% of a node's CPU, or 0.5 to 0.9 cores |
| Statements that run again on a worker, for each transaction | 0.45 | 0.56, at about 200 µs each |
| Level 0 and the base level, whose targets are 2 GiB each | 1.6 GB | 6.8 to 7.9 GB at most, all of it reserved on the disk. One node ended with 1.0 GB of headroom. |

So minute 2 is the exception, and the later rate is the store's real one.

**Wrong guess:** that the node which served almost nothing from 405 to 525 s was throttled by its backlog. Another node with as large a backlog served, and this one returned while its own was the largest.
For the same writesets its apply, group and write threads took 1.9, 1.7 and 2.7 times the CPU of the three fastest nodes, which points to its host.

## Why the backlog grew

The budget of compaction grew only with the files of level 0. But RocksDB prefers compactions of level 0, and divides the base level's score by its target plus the size of level 0.
If the next compaction of level 0 is due when one ends, the base level hardly drains. Each of them rewrites it and so takes longer, until level 0 has enough files to lift the limit.
One core per 80 MB/s was about what a small store needs on a quiet machine.

## Options

`ApplyBenchmark` at an eighth of the size: 1 GiB of memory, a base level of 256 MiB, files of 8 MiB, 65 events and 0.5 GB of history. Its 4.8 million writesets stand for 21 minutes at peak load.
Two or three builds ran unpaced at the same time on three shared cores. **There was no memory limit**, so all files were in the page cache.
*Fill* is level 0 and the base level over the sum of their targets, in the last two thirds of a run.

| Round | Budget | Fill: mean; maximum | Most files in level 0 | Reads, µs | All threads, µs | Bytes written |
|---|---|---|--:|--:|--:|--:|
| 1 | Before | 2.16; 2.74 | 38 | 14.9 | 54.5 | 2,735 |
| | Twice the CPU | 1.83; 2.48 | 38 | 14.8 | 54.2 | 2,651 |
| | Both. Chosen. | 1.25; 1.47 | 28 | 13.9 | 55.1 | 2,694 |
| 2 | Before | 1.98; 2.61 | 39 | 13.5 | 50.9 | 2,721 |
| | The base level's excess counts as files of level 0 | 1.37; 1.66 | 30 | 12.9 | 51.7 | 2,727 |
| | Both | 1.23; 1.49 | 29 | 12.9 | 50.6 | 2,591 |
| 3 | Before | 1.84; 2.41 | 37 | 12.9 | 48.7 | 2,733 |
| | Both | 1.19; 1.47 | 29 | 12.1 | 48.6 | 2,607 |
| 4 | 0.6 times the CPU and bandwidth, as a model of a slower machine | 2.56; 3.27 | 45 | 14.3 | 51.0 | 2,667 |
| | The same, times the cube of the fill | 1.48; 1.86 | 31 | 13.5 | 52.7 | 2,783 |
| | Twice the CPU and bandwidth | 1.14; 1.43 | 27 | 12.7 | 50.5 | 2,540 |

**The change saves no CPU.** It takes 43% off the largest reserve, which would be 6.4 GB instead of 11.1 at full size, and keeps level 0 well below the 40 files at which the applier is slowed.
The budget is also steadier: its growth factor stayed below 4, where it used to pass 10. A run that ends before the old backlog has settled can cost more, since less work is deferred.
The effect on the latency of SQL clients was not measured.

- Twice the bandwidth did as well, but it would be 200 MB/s at peak load, on the disk that syncs the log.
- The cube of the fill needs a second curve, for the result of the existing one.
- At a quarter of the size, half the base level with a ratio of 20 between levels left the same backlog: its last compaction of level 0 read 1,807 MiB against 1,815.

## What stands in the way

None of these was built. The shares are of the CPU of the four nodes that served.

| Cost | Share | Why it stays |
|---|--:|---|
| Compaction | 14.6% | A third is the kernel and a tenth LZ4; no other function exceeds 4%. RocksDB starts a compaction of level 0 at the base level's target at the latest, so each rewrites at least about twice what is new. |
| Point reads on workers | 6% | Old bookings are read at random from more data than the memory holds. Over a third is the read of the file, and an eighth the filters. |
| Seeks on workers | 3.5% | A refund's `DELETE` by a key prefix seeks in every file of level 0. RocksDB's prefix filters take one length for all indexes. |
| Parking the workers | 2% | Each miss wakes a carrier. |
