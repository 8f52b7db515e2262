# Admission before the first row

## Problem

When 200 reports, 1,000 slow readers or 100 lookups of thousands of keys started together, short transactions stalled for seconds, at times with an election.
Spread over 5 s, the same clients did no harm. [Slots](heavy-clients.md) bounded long statements only after work that each did without one:

- 1,000 rows on an event loop, because a plan counted as long only after three executions had *finished*;
- 1,000 or 20,000 rows on a worker, with more carriers than cores;
- all parsing and planning of a long text, on up to 16 threads.

## Options

| Option | Decision |
|---|---|
| A time budget in `RequestQueue`, where requests enter | Not built. A statement does no work there: it waits for a barrier, and hundreds then run in one batch. That queue knows no plan either. |
| A low operating system priority for long statements | Not built. Virtual threads share their carriers with cache misses, and a thread cannot take its priority back without a privilege. |
| Slots from the idle time of the process | Not built. At saturation it cannot tell how much of the time short statements would use. |
| A slot before the first row, unless the plan is known to be short | Adopted. The rules are in `docs/sql-engine.md`. |

Statements of a few thousand rows used to need no slot, so half of the cores would have halved a workload of only those. The count now follows the CPU time of the event loops.
They have a queue of their own, and the queues take turns: with strict priority either kind could starve the other.

## Measurements

The on-sale through one router, and the heavy clients, already connected, through another. A figure is the p99 of the writes of the 8 s after their start, as a multiple of the
p99 before. Each case ran twice in one run. The lookups have 2,000 to 8,000 keys, and no two have the same shape.

Three nodes with one core each, 500 transactions a second, baselines of 23 to 33 ms, on a busy machine. Each row adds to those above.

| Change | Slow readers | Lookups | Reports |
|---|--:|--:|--:|
| None (one election) | 135, 142 | 137, 118 | 164, 34 |
| A slot at the first row and for planning; an overrun counts at once | 51, 35 | 2.7, 3.1 | 2.3, 2.0 |
| A full output buffer counts as an overrun; a refreshed plan keeps its history | 53, 3.9 | | |
| The slot precedes the whole execution | 36, 3.8 | | |

Three nodes with two cores each on an idle machine, 1,500 a second, baseline 16 ms, with the first version of the change to the router below: 4.1 and 3.3 for slow readers,
2.4 and 2.0 for lookups, 2.7 and 2.3 for reports, and no election.

A later run of the final code on the same setup, baseline 22 ms, had **17.4** and 2.3 for slow readers, 1.2 when they started over 5 s, 2.2 and 1.3 for reports, and no election. On one core the
final code had 34 and 3.2. So the target of 3 is missed at a node's first burst of slow readers.

## Wrong guesses

- Slow readers never reached the row budget on an event loop, since their output buffer filled first. They left it without a mark on their plan.
- The first onset of readers stayed slow. The guess was the thread-local state of a thousand new workers, and the last row of the table helped little. A profile then showed the
  event loops *resuming sessions*. The node that finished the burst first had made the others look faulty, and each wave of moves made its target lag in turn.

## False failovers

| Tolerance added to the router's timeout | Result |
|---|---|
| Twice the smallest recent peak round trip among the channels | `IdleSessionMoveTest` failed. Nodes that pause in turn all have high peaks, and those pauses are real faults. |
| Twice the longest recent time for which all channels waited at once | Adopted. It is near zero while any node answers promptly. It lessened the waves of moves at most, since one-core nodes still had 2,200 moves in a run. |

Most of the 1,000 readers were also closed: each left a window of 256 KiB in a router that allows 85 MiB. The router now withholds three quarters of the credit once an eighth of its memory is in use.

## Sharing a core

The first burst stayed slow although slots bounded it. Run-queue times showed why: with one slot, 2.4 carriers were runnable, since each handoff wakes another, and the kernel gave the event loop
a fifth of its core. And a statement counted as blocked while a platform thread planned it, so after 100 ms it lost its slot: five threads of each node were planning at once.

Three one-core nodes at 450 transactions a second, baselines of 20 to 33 ms. The priorities were set from outside, and switched within one run.

| | Slow readers | Lookups | Reports |
|---|--:|--:|--:|
| Before, first burst | 29 | 3.6, 61 | 1.2 |
| Before, later bursts | 18, 4.0 | 1.5 | |
| Workers under `SCHED_IDLE` | 1.4 | | |
| Workers and compilers under `SCHED_IDLE` | 1.4, 2.6 | 1.4 | |
| Workers and compilers at nice 10 | 0.9, 1.0 | | |
| `sched_yield` at each turn, and a slot that lasts while planning; first and second burst | 1.2, 1.2 | 1.7 | 1.5 |

The last row's two changes affect one column each. The yield was chosen over a priority, which would need a scheduler of its own for virtual threads, a JDK internal. Threads that a
carrier starts would inherit the priority, and a starved carrier could hold a monitor or delay a safepoint. A yield happens between rows, and in native code.
It costs up to a time slice, so turns share one for 0.4 ms, or a burst of statements that only look up a fresh plan would pay one each.

## Floods below the budget

A budget for each statement does not bound their sum. One two-core node had the on-sale at 800 a second, with a baseline of 13 to 14 ms, and 200 direct clients in a closed loop for 6 s. One run each:

| The clients send | Before | After | Their rate, before and after | Change |
|---|--:|--:|---|---|
| Sums of 3,000 rows | 326 | 4.7 | 2,160, 2,116 | A queue for slow plans |
| Results of 1,500 rows | 288 | 4.1 | 3,418, 3,130 | The same |
| Joins that each have a new shape | 443 | 16 | 721, 204 | A slot for all planning on workers |
| `information_schema.columns` | 319 | 1.8 | 1,215, 408 | A slot before a listing |
| `SHOW GLOBAL STATUS`, 0.1 ms each | 30 | 26 | 19,129, 14,254 | None: it is an ordinary overload |
| `INSERT`s of 400 rows | | 7.0 | 600 | |

Moving slow plans to workers was rejected on paper. A busy node has one slot, so a mix with 30% of such statements would lose a quarter of its rate. The loop's own queue leaves no time unused.

Twenty clients whose query applied a regular expression to 900 rows held the loops for 0.4 s at a time, and for 138 s in all. Counting the work of each function would miss the next one, and long
conditions, so `WorkTimer` charges CPU time. The ratio was then 3.9 on one-core nodes, all from the first second. Time affects only where and when a statement runs, and not the retries that it gets.

## Evicted plans

Three copies of the onset test ran at once on a quiet machine, with three two-core nodes each at 1,500 a second, and baselines of 22 to 32 ms. None had an election.

| | Slow readers | Again | Reports | Lookups |
|---|---|---|---|---|
| Before both sections above | 5.0, 4.8, 7.6 | 2.5, 8.9, 4.0 | 2.2, 2.9, 5.5 | 10.5, 3.0, 2.5 |
| After | 1.8, 1.4, 2.1 | 2.0, 1.2, 1.7 | 1.7, 1.4, 2.2 | **22.9, 12.9, 6.3** |

The guess was that the refresh of an expired plan now waited for a slot, which it did, but exempting it changed little. A log of slow workers showed the on-sale's statements *without* a plan. Templates serve
the frequent plans, so the cache saw no use of them and evicted them for the lookups' plans of megabytes. Every session then queued behind the burst.

| Worst second's p99 in four bursts on one two-core node, ms | |
|---|---|
| Only an unknown plan needs a slot | 150, 1,527, 1,431, 42 |
| A long text is cached only the second time | 129, 29, 20, 22 |

Templates also report a use every 100 ms, against a lasting flood of short unique texts. That was not timed by itself. Putting an evicted plan back was rejected, since it need not end when all plans are in use.

A plan used to lose its slow mark with one fast execution, so lookups of 60 keys, which are near the threshold, gave 18 and 34. With a score and 0.15 ms instead of 0.2 they gave 8 and 9, with a larger cache.

The final code had 4.3 for a first burst of lookups on the three one-core nodes, 1.9 for a second, 1.4 for slow readers and 1.7 for reports. **The first burst of lookups misses the target of 3**: the planner is still
interpreted, and does not yield within a statement. The flood of new shapes had 17 and then 5, for the same reason.

## Other cases

Ratios on the three one-core nodes, one run each, with no election: `INSERT ... SELECT` of 400,000 rows 1.4, updating their keys 1.1, deleting them 1.0, adding an index 1.1, nine rows of 16 MB 2.2,
reading those 1.0, and 200 DDL statements 2.7. After a node was killed and restarted under load, the p99 of the next minute was 25 ms against 23, with no failover. It had 2% of the sessions by then.

9,500 logins at once on a two-core node took 1.5 to 4.1 s, and the worst second's p99 was 50 to 102 ms against 19. Closing them all cost 47 to 50 ms through another router, and **205 to 238 ms** on direct
connections: a loop closes all ready sockets before its next poll.

## What remains

A cold one-core node that got 4,500 transactions a second at once, on 3,000 connections, committed none for 13 s in one run, while it answered reads. In a second run it committed 26 to 42 a second in the first five,
against 130 to 238 before these changes, and as many over 24 s. The guess is that the sessions that missed one plan each waited for a slot. They no longer do once its planning has begun. One more run, on an overloaded machine, had 748 commits in the first 13 s against 1,217, and it [was slower](cold-nodes.md#overload).

Saturated nodes still cause failovers, which cost a replay each: about 1,600 in 110 s among 4,500 connections on five two-core nodes, and 8,500 on three cold one-core nodes. An event loop
answers a ping only between two batches, so the router cannot tell a long batch from a pause. A sign of life from within the batch would allow a longer timeout for a node that is only busy.

A bulk load of 250 MB on cold one-core nodes caused one election in five runs with the yield, and none in three without it. Earlier runs on two or four cores had none. About six threads are then runnable, the compiler with the
largest share, and a safepoint takes up to 120 ms because each running thread must get the core first. A low priority for the compiler was not adopted, since a saturated node would then never become fast. [Cold nodes](cold-nodes.md) has the causes.
