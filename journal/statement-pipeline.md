# The statement pipeline

## Problem

`StatementExecution` had 7 phases and 15 flags. A failed wait arrived in the phase *after* the one that had started it, so flags recorded what had been awaited, and every later statement ran PLAN and BEGIN twice.
Stored procedures and batches would each have added to that.

## Design

Steps run in one order, and each ends with at most one wait, whose failure belongs to that step.

| Class | Job |
|---|---|
| `StatementExecution` | Threads, waits, interruption |
| `StatementPipeline` | What each step does |
| `RestartPolicy` | Every decision to run again. Only a failure allocates it. |
| `StatementCommits` | Implicit commits and autocommit, and whether an error would deny one |
| `FailureReply`, `ConflictReplay` | The two ends other than success |

Four flags became one `StatementPosition`. An error that precedes an implicit commit, or a validation, now just travels on through the steps.
A virtual thread for each statement would have made it straight-line code, but [costs too much](statement-execution.md).

## Result

No class has more than three flags, and no assertion of a test changed. **The aim of less code is missed:** 712 lines without imports and comments, against 572, most of the difference being fields and constructors.

## Queries that start after their barrier

An autocommit query visited its session's 26 objects on arrival, in the request queue, and after its barrier, and [each visit misses the cache](statement-path.md).

| Option | Verdict |
|---|---|
| Hold every request of a channel for a barrier | A round more for writes, and `SELECT 1` must never wait |
| Execute first, and hold the response until the barrier | The session's state would have moved on by the time that a stale read is found |
| Guess from the hash of the text whether it has had the plan of a plain query, and hold only those | Chosen. The statement gets the batch's future, so a wrong guess or an early release costs no second barrier and no correctness. |

Two single-node clusters ran at the same time on three cores, each with a router and 800 connections in a closed loop. Three intervals of 10 s:

| | Event loop, µs a transaction with its reads | Barrier rounds a second |
|---|---|---|
| Before | 246, 236, 242 | 2,474 to 2,512 |
| After | 230, 223, 232 | 1,762 to 2,040 |

That is 5%. Prepared statements and direct connections are not batched: finding their plan takes the visit that this avoids.

**Requesting the barrier only after the rest of the channel's input lost.** The first query of a read takes a round for itself, so deferring the request looked free. It cut the rounds from 1,950 to 205 a second, and the loop took 258, 242 and 224 µs against 265, 240 and 232.
But every read waits for one more pass of the loop, and the rate was 3 to 8% lower in all three intervals (1,533, 1,832 and 1,901 against 1,662, 1,897 and 2,001). Between machines the limit of two rounds in flight batches them anyway. It was not measured there.
The commit is "Request a batch's barrier after the rest of its channel's input".

## Cache misses outside the prefetch

The profiler cannot name them: with the launcher's flags it charges a miss to a nearby cold branch, such as an `Account` constructor that an allocation profile showed never to run. Reading the path found about a dozen for each statement:
four references to learn that the session has no table lock, six more in a later statement, three lines of the array of variables, and five objects that the prefetch lacked. They are now one flag, the shared settings, and entries of the prefetch.

| Same method, on a busy machine | Before | After |
|---|---|---|
| First run, while the compiler was still at work | 271, 257, 269 | 274, 255, 257 |
| Second run | 284, 276, 283, 285 | 270, 270, 280, 273 |

That is 2 to 3%. A plan was already looked up once for each statement when no barrier intervened, so the pipeline left nothing to remove there.

## What remains

The profile is flat. Execution with the store takes about 32% of a loop, locks and validation 9%, the commit 4%, responses with the export for the router 9%, TLS and the socket 8%, and finding shape and plan 4%. No single site of the session has more than 3%.
