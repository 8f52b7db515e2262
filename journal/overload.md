# Overload on the links

## Problem

Loading data from five machines at once caused about 20 handovers and `INSERT`s of 37 s. A trace of the group layer showed a congestion
collapse, in which each reaction to a fault added traffic:

1. Every origin kept up to 2 MiB in flight and released it at the quorum's pace, so the queue of the slowest link had no bound.
2. A payload that was 20 ms late was requested again from the sequencer, and then fetched.
3. The control connection waited behind the bulk data and counted as silent, or datagrams overtook it and it counted as lossy.
   The link's traffic then moved onto two other full links.
4. Frames of the old and the new route alternated. Each switch counted as a route change, which repeated all outstanding fetches.

## Changes

Group layer only, five processes on one busy machine, links shaped to 20 MB/s, four 1 MiB messages in flight at each origin for 8 s.
Each row adds to those above it and is one run. No change helped much before all causes were gone.

| Change | MB/s of each origin | Slowest message, s | Handovers | Fetches |
|---|---|--:|--:|--:|
| None | 8, 4, 5, 4, 10 | 5.6 | 1 | 4,733 |
| A window by delay for large fragments, and 60 ms more before one is requested | 3, 4, 4, 4, 5 | 2.3 | 2 | 7,501 |
| Silence means silence on both connections | 4, 4, 4, 4, 5 | 3.1 | 1 | 5,967 |
| Alternating routes are one change; loss means a gap between datagrams; paced fetches | 7, 6, 6, 7, 9 | 2.4 | 2 | 775 |
| At most 16 KiB are mirrored until a gap appears | 6, 7, 10, 6, 5 | 2.8 | 2 | 1,051 |
| Loss means three gaps in about 16 datagrams, since the network reorders some | 12, 12, 12, 17, 12 | 0.7 | 0 | 0 |

Between five 3-core machines the window alone sufficed (slowest message 0.36 s). There, the old code had a slowest message of 1.0 and
8.0 s, with one origin at 2 MB/s in the second run. The new code had 0.43, 0.36 and 0.41 s, with every origin at 20 to 31 MB/s.

With SQL on those machines, each loaded 250,000 bookings through its own cold node. Three alternating runs, in which the newer build also has
unrelated changes:

| | Before | After |
|---|---|---|
| Handovers | 9, 7, 9 | 2, 1, 0 |
| Rows/s of the slowest origin | 6,378, 5,923, 5,378 | 6,397, 6,958, 6,659 |
| Rows/s of the fastest origin | 10,754, 11,541, 8,954 | 7,710, 8,199, 8,218 |

## Waiting for slow members

Small messages still follow the quorum. Large fragments wait up to 50 ms each for a healthy member that is behind, which gives up
"a slow member slows nobody" for bulk data. Without that, a member that returned from a 3 s cut during a load on the shaped links
committed again after 16 s in one run, and not within the 19 s of three others. With it, it took 5.5 and 4.9 s.

## What failed

- **A window from recently completed bytes.** Completions come in bursts, and a burst raised the limit however late it was. The limit
  is now scaled by latency.
- **Pacing fetches by delay** (187b8b1, removed by 0fdeaad). The guess was that catch-up causes the delay after a heal. At 30,000/s between
  machines, in four 8 s cuts each, the others' slowest request after the heal was 216, 88, 90 and 32 ms with it, and 99, 57, 96 and 24 ms without.
  The slowest machine caught up in 1.8 and 1.7 s instead of 1.3 and 0.8 s. Ordering fairly among origins was not built: the sequencer has no
  queue to reorder.
- **Nice -10 for the group and log threads.** Their pauses are mostly waits in the run queue, and the priority removed about half of
  them, but no handovers (1 and 4, against 0 and 3). On a saturated 8-core machine with five nodes, switched every 4 s and eight times each, it raised
  the on-sale's median p99 from 155 to 294 ms, and to 210 ms for the group thread alone.

## What remains

A sequencer whose thread does not run for 70 ms or more may still be replaced. Waiting longer would lengthen every real blip, and the handover
costs about 15 ms.
