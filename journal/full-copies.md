# Fast and resumable full copies

## Problem

A copy of 20 GB should reach 70% of the link and at most double the cluster's p99. [The first version](recovery.md#full-copies) reached
50 to 60%, and started from zero when its donor died.

## Method

Three 5-core VMs with 20 GB of bookings (16 to 17 GiB in the store), and 1,000 writes/s with their reads on machine A. With the
joiner down, the donor is in every quorum. *Raw* is eight plain TCP streams from memory on the same link and under the same load,
measured next to each run. The p99 is the median of the per-second write p99. The network is a user-space tunnel, and noisy.

One raw stream gets half of what several get: 57 against 120 MiB/s from B, and 127 to 151 against 211 from A. So the earlier
single-stream figures understated the link, and the earlier guess that the window or the resend timeout binds was wrong.

## Each change, over 20 s

From A. The three values of a row alternated with those of the other rows of its group.

| Variant | MiB/s | Raw | p99 before, ms | p99 during | Worst second |
|---|---|---|---|---|--:|
| The protocol's connection and thread | 119, 119, 145 | 288, 218, 304 | 20, 25, 26 | 50, 60, 46 | 1,660 |
| Four connections on their own thread, 2 MiB in flight | 180, 146, 180 | 220, 237, 313 | 18, 24, 23 | 43, 41, 28 | 93 |
| The same, 4 MiB (chosen) | 224, 180, 170 | 359, 222, 284 | 18, 18, 26 | 30, 33, 46 | 85 |
| *With the donor's page cache dropped:* 4 MiB | 172, 205, 190 | 287, 348, 311 | 25, 20, 123 | 36, 15, 51 | 189 |
| And the donor reads ahead | 187, 201, 213 | 294, 319, 303 | 15, 13, 23 | 34, 23, 46 | 102 |
| And 6 MiB | 207, 215, 238 | 309, 308, 384 | 60, 25, 23 | 25, 34, 45 | 76 |

Single runs: one separate connection gave 212 of 333 from A. From B the protocol's connection gave 63 of 114, and four gave 113 of 114.
Eight connections with 8 MiB gained nothing on either link. The raw streams by themselves raise the p99 to 33 to 74 ms, so most of the
cost in latency is the tunnel's queue, and the bytes in flight trade it against speed.

On the fast link the joiner's thread spends 70% of its time in `write`, and the default `snapshot_rate` of 256 MiB/s is below the raw rate.

## Whole copies

The times include verification, which now runs on each file as it arrives; that change was not measured by itself.

| Donor, variant | MiB/s | Raw before, after | Share of their mean | p99 before, during |
|---|--:|---|--:|---|
| A, 4 MiB | 150 | 274, 225 | 60% | 17, 29 |
| A, 4 MiB | 175 | 236, 297 | 66% | 21, 21 |
| B, 4 MiB | 97 | 107, 123 | 84% | 13, 23 |
| A, read-ahead and 6 MiB | 199 | 286, 366 | 61% | 13, 33 |
| A, read-ahead and 6 MiB | 179 | 320, 328 | 55% | 12, 28 |
| A, read-ahead and 6 MiB | 200 | 334, 387 | 55% | 17, 34 |

The short runs favored read-ahead and 6 MiB (`46c1bef`), but whole copies then doubled the p99 or worse, so that commit was reverted.
That met the 70% target on the slow link and missed it on the fast one. The worst second of a 4 MiB copy had a p99 of 477 ms.

## What bound the fast link

Each part was measured alone, on three new VMs.

| Part | Result |
|---|---|
| Raw streams, with or without 240 MiB/s of writes on the joiner | 326 to 399 MiB/s |
| Writing 3 GiB with `O_DIRECT` | 790 to 2,500 MB/s, by block size |
| The same through the page cache, with fsync | **220 to 241 MB/s** |
| That again, into the pages just freed | 1,100 to 1,800 MB/s |

So neither the link nor the disk bound, but the first use of a page, which the host has to back. The joiner now evicts each verified file
with `posix_fadvise`, so that the next one reuses its pages, and writes on a worker behind a 32 MiB queue. The donor copies a chunk fewer
times, and the default `snapshot_rate` is 1 GiB/s. `O_DIRECT` was not built: verification would read each file back from the disk.

The load is again 1,000 writes/s, but now half on each serving node, with 200 connections each. The p99 is that of all writes in the
interval, against the idle time around it. The donor runs the new code and the rate limit is 1 GiB/s in every row.

| Joiner, in order of the runs | MiB/s | Raw before, after | Share of their mean | p99 idle, during |
|---|--:|---|--:|---|
| New | 276 | none, 366 | 75% | 20, 31 |
| Old | 180 | 366, 329 | 52% | 19, 48 |
| New | 315 | 329, 340 | 94% | 14, 35 |
| New | 266 | 340, 286 | 85% | 29, 41 |

**The rate meets the target, but the p99 more than doubled in one run of three**, and in two by the median second of the donor's clients (13 to 30
and 15 to 39). The other machine was a slower donor. From it the old joiner got 169 and 191 MiB/s (45 and 60%) and the new one 235 (70%), and
14 s runs in a slow period of that machine got 167 to 259 against a raw 320.

| Also tried, from the slower donor | Result |
|---|---|
| No eviction, with 2 MiB in flight | 221 MiB/s, against 189 and 237 with it: within the noise. But the write queue was full for up to 29% of the time, against never, so the disk path was at its limit. The worker and the donor's copies were not measured by themselves. |
| A delay-based window from 2 MiB (`df870588`, removed) | It stayed at its minimum, because scheduling delays exceed the round trip: 53 and 64% of the link, with the p99 still 1.6 to 2 times. |
| 8 or 12 connections; 8 MiB in flight | No gain; 7% faster with a higher p99. |
| Blaming the donor's disk reads for the p99 | Wrong: reading 240 MiB/s alone changed it by at most 5 ms. Raw streams raise it 2 to 5 times, and at 120 MiB/s from 30 to 50 ms. |
| All load on the donor | Its cores were 85% busy, and the p99 tripled. With the benchmark's default 66 connections the client's queue then grew to 16 s. |

## A donor that restarts

| Option | Assessment |
|---|---|
| Persist the checkpoint and its log pin (not built) | The pin must be restored before the log is trimmed, and a long outage pins a long log. |
| Take a new checkpoint and reuse files by fingerprint (chosen) | The donor keeps no state. Only files that were compacted meanwhile are sent again. |

A name and size are no identity, since file numbers recur after a crash or a rebuild. The fingerprint hashes a table file's last 64 KiB,
which contain the id of the session that wrote it. The joiner waits for its donor about as long as receiving the same bytes again
would take. With `46c1bef`, a donor was killed under load for 20 s, and the copy resumed with 10,314 of 17,401 MiB.

Two cases still discarded everything: a restarted joiner took whichever peer came into contact first, and a failed write on the joiner was
blamed on the donor. With both fixed, one copy of 17,975 MiB, without load, went through a full disk on the joiner at 3,452 MiB, and a kill of
both sides at 11,376 MiB with the joiner back first. It kept those bytes each time, and `verify` found the replicas identical.
