# Compaction, compression, pacing, and data larger than memory

The method is that of [the storage engine entry](storage-engine.md): µs of CPU per writeset on one node at 30,000 writesets/s, on VMs with noisy hosts.

## Compaction

With the write buffer in place, compaction took 20 µs of 79. Its cost follows keys, about 0.8 µs each, and small index entries are rewritten most often.
One run each of 150 s on 2 GB, two at a time on a machine:

| Files in level 0 | Base level | Other | CPU, s | Million keys |
|---|---|---|---|---|
| 4 | 512 MiB | | 100 | 119 |
| 8 | 512 MiB | | 75 | 95 |
| 8 | 512 MiB | 16 MiB files | 89 | 108 |
| 8 | 512 MiB | Oldest data first | 90 | 107 |
| 8 | 64 MiB | | 167 | 184 |
| 8 | 1 GiB | | 71 | 107 |
| 8 | 2 GiB | | 75 | 105 |
| 12 | 2 GiB | | 53 | 56 |
| 12 | | Universal | 62 | 78 |

In shorter runs, 12 files with a 512 MiB base took 12.6 µs against 19.3 for 4, and were chosen. Blob files (23 to 30 µs) and files cut at index
boundaries (21 to 29) were worse. Universal compaction can need twice the data's space.

- Wrong guess: a small base level would make each level 0 compaction cheap. It adds a level, and was the worst option.
- A 20 GB bulk load grew level 0 to 9 GB with a 2 GiB base, and filled a 24 GB disk with a 512 MiB base. Merges within level 0 kept the file count below the slowdown
  trigger. `max_compaction_bytes` now prevents them. Fixed level sizes also filled the disk.

## Compression

With 8 files and a 1 GiB base. Three quarters of each value are random Base64.

| | Disk, MB | Compaction CPU, s | Flush, µs |
|---|---|---|---|
| LZ4 | 4,134 | 71 | 4.4 |
| LZ4, acceleration 8 | 4,190 | 63 | 4.0 |
| The same, none in level 0, on a slower machine | 4,418 | 82 | 4.1 |
| Zstandard level 1, on that slower machine | 3,160 | 104 | 6.4 |

LZ4 stays the default, and Zstandard is a setting. Zstandard in the last level alone took 137 s with a 2 GiB base.

A regression: `58b13de` set level 1 for both. For LZ4 that doubled the CPU of compaction (about 28 µs) for files of the same size,
presumably by selecting its high-compression variant. It went unnoticed because the next runs used Zstandard. `1011dcd` fixed it.

## Pacing

In `blipdb faults --rate 2000`, five nodes on one 8-core VM, write p99 rose to 300 to 700 ms every 30 s, because all nodes flushed at full speed at once.
`576ca98` adds jitter to both triggers, paces the drain and limits RocksDB's write rate. The three parts, the LZ4 fix and ten minutes of
unrelated commits were measured only together. Blip p99 in ms, for node isolation of 1 s and 8 s, sequencer and member:

| Machine | Before | After |
|---|---|---|
| With idle CPU | 580, 52, 162, 64 | 120, 45, 45, 55; and 187, 53, 105, 122 |
| 96% busy | 587, 592, 222, 127 | 743, 501, 254, 211 |
| Overloaded from the warm-up | 6,599, 4,043, 645, 349 | 3,496, 6,353, 1,789, 124 |

On the first machine the worst 100 ms interval fell from 725 ms to 179 and 360. Pacing does not help a machine without spare CPU.

## From 2 GB to 20 GB

One run each. The last two use Zstandard, to fit the disk, and precede pacing. Figures for 20 GB start once the load's backlog is compacted.

| | Reads | Compaction | Total | Batch delay after the first 30 s: p99; maximum |
|---|---|---|---|---|
| 2 GB, LZ4, 8 GiB node (three machines) | 20 to 25 | 14 to 17 | 59 to 72 | 0.7 to 2.0 ms; 11 ms |
| 20 GB, LZ4, the last minute of three | 24 | 17 | 69 | 1.0 to 3.0 ms; 19 ms |
| 2 GB, Zstandard, 8 files and a 1 GiB base | 24 | 18 | 73 | 2 to 22 ms; 38 ms |
| 20 GB, 10 minutes, all files in the page cache | 23 | 22 | 75 | 0.8 to 3.6 ms; 17 ms |
| 20 GB, 5 minutes, 4 GiB cgroup with about 2 GB for block cache and page cache | 24 | 18 | 69 | 0.7 to 2.4 ms; 8 ms |

Every interval held 30,000/s. The last row ran on a faster machine than the one above it (apply 13.5 against 16 µs), so the small cache costs reads
roughly a quarter more. It costs so little because only 2,000 reads a second are cold, and the VM's disk may be cached by its host.

A load at full speed (120,000 rows/s with Zstandard, 250,000 with LZ4) leaves a compaction backlog, which takes 40 to 80 µs, up to 2.5 cores, for 150 s
with Zstandard and 120 s with LZ4.

**Estimate for 400 GB**, not measured: one or two more levels raise compaction to 30 to 45 µs. Filters and indexes, about 2.5 GB, no longer fit
the block cache of an 8 GiB node, so a cold read takes two or three disk reads, 4,000 to 6,000 a second. The total would be 90 to 110 µs, about 3 cores.

## A CPU budget

The figures above miss the threads of subcompactions; see [the cost of a writeset](apply-cost.md). At ten times the write rate, compaction was idle half of the time and otherwise took 1 to 2.6 cores.
One run each on 1 or 2 GB, two at a time on a machine, without subcompactions:

| Option | Seconds | Compaction, µs | Remark |
|---|---|---|---|
| 12 files, 512 MiB base | 180 | 19.6, 18.1 | |
| 24 files | 180 | 18.9 | Wrong guess: the base level's size, not the file count, starts a compaction of level 0. |
| No compression | 180 | 16.7 | A third more disk. |
| Direct I/O | 180 | 17.6 | Reads cost 4 µs more. |
| 4 KiB blocks, whole filters | 180 | 19.1 | |
| 20 files, 2 GiB base | 240; 420 | 11.8; 14.4 | Chosen, with 16 files. A 15 GB bulk load needed 5 GB of temporary space. |
| Universal, at least 6 runs a merge | 180; 630 | 6.8; 11.4 | It can need twice the data's space, and all members would fill their disks together. |

A limit in bytes that grows with the backlog (`47f59d4`) still swung between 0 and 22 µs from one 30 s interval to the next, because index entries cost far more CPU per byte than wide rows.
The limit now follows the measured CPU time of the compaction threads. Cores in each of 240 seconds, and an overwrite with fdatasync every 2 ms, on one machine:

| | Mean | Median | p90 | p99 | fsync p99; p99.9, ms |
|---|---|---|---|---|---|
| Ten times the write rate | 0.57 | 0 | 1.96 | 2.56 | 2.5; 6.6 |
| One core per 100 MB/s (`4e24155`) | 0.41 | 0.31 | 0.81 | 1.34 | 3.5; 10.3 |
| One core per 80 MB/s, level 0 in the page cache (`23f65d6`) | 0.39 | 0.36 | 0.58 | 0.92 | 1.8; 3.9 to 6.0 |

On 10 GB, the six minutes after a bulk load cost 62 µs in all against 70 before, of which compaction took 19. With a 4 GiB node and about 1.4 GB for block cache and page cache they cost 68 and 22.
Both ran on 4 vCPUs, before level 0 was read back. On 15 GB and 8 vCPUs, three minutes of `23f65d6` cost 63 µs, with intervals of 51 to 90: the backlog of a bulk load is not smooth.
The effect on the latency of SQL clients was not measured. Longer runs [needed a larger budget](compaction-backlog.md).

## Native memory

The first run in the 4 GiB cgroup gave RocksDB 40% and the heap 45%. Native memory reached 2.3 GB against a budget of 1.7, the page cache vanished, and the
process thrashed. RocksDB now gets 25%. The repeated run, which also had `MALLOC_ARENA_MAX=2`, peaked at 2,928 MiB. That variable saved 174 MiB on a 2 GiB node, but
the run with it had a write stall of 7.7 s and slower reads, so it is not set; a node [trims malloc's free pages](recovery.md) instead. With 2 GiB,
smaller buffers double the cost of compaction, and peak load is not held reliably.

## A bulk load took nodes out of the primary component

Three 4-core VMs with Zstandard were loading 55,000 bookings a second. After about 11 GB, two of them applied nothing for 10 s, left the
primary component and failed their clients. RocksDB's slowdown at 40 files of level 0 counts only memtable writes, so it did not delay
ingested files, and its stop at 44 lasted until a whole compaction had ended.

The store now delays the applier itself: 64 MB/s at 40 files, and half of that for every two more. The same machines then loaded 20.2 GB in
under eight minutes without a view change or an error (one run each). Throughput is not the cost, but latency still is: a throttled member
falls behind a quorum that is not, and the slowest `INSERT` on such a member took 84 s. Shorter compactions of level 0, as with more
subcompactions, were not tried.
