# Exhaustive interleavings, and a richer simulator workload

## The problem

Release 0.1.0 had two wrong results that need no unusual timing, and that the history check, `SerialReplayTest` and the simulator had all missed.

- A guarded delta that was rolled back to a savepoint certified only the columns that it changes, from whichever snapshot the transaction had by then.
  With `sold + 1 <= capacity` as the guard, a concurrent change of `capacity` gave write skew. A locking read could also advance the snapshot to a state in
  which the guard was false, which gave read skew even without a write.
- Error 1047 left the transaction open, so the next `BEGIN` committed its first half. Error 1412, documented as "run the whole transaction again", did too.

The simulator had one column, so no guard could read a second one, and it had no savepoints. The history check's clients send `ROLLBACK` after every error.
`SerialReplayTest` ignores what aborted transactions were told, and samples 100 cases.

## The fix of the delta

| Option | Result |
|---|---|
| Certify the whole row at the rollback | Needed, but fixes only the write skew. |
| Also evaluate the guard at the rollback, and fail the commit | The client has already seen the inconsistent state, and a transaction without writes is not certified at all. Not built. |
| Evaluate all guards when the snapshot advances | Chosen. The advance's invariant, "as if it had run on the newer snapshot from its start", then holds for deltas too. It costs one read per delta and advance, and nothing at commit. |

The whole row is certified because the key-value layer does not know a guard's columns. Replay hides the extra conflicts.

## The interleaving test

It runs real SQL sessions on the simulator's nodes, with the production group and replication code.

| Decision | Alternative | Reason |
|---|---|---|
| Simulated nodes | Real processes | Real processes tell "blocked" from "slow" only by a timeout. A simulated execution costs about 1.3 ms, including setup and the final queries. |
| The same engine, run serially, is the oracle | A model of SQL | Single-session answers are the differential test's job. Serial outcomes are cached by their requests, so all orders of a pair share a few. |
| Each execution has its own rows | Resetting the same rows | A counter that was read takes no deltas for 30 s, so one case would disable the next one's code path. The price is that locks for contended keys run only in the random simulation. |
| Every pair and order, in one of four placements | All four | 112,000 executions took 28 to 43 s on six threads of a shared machine. A property runs all placements. |
| A marker row orders the second transaction first | Hoping for a second dependency | One missed read is then a cycle. |

Wrong guesses:

- That short statements stay on the event loop. Some go to a real worker thread, and virtual time ran on meanwhile: a schedule that was meant to be serial
  overlapped. The clock now stops while a worker runs. `ForkJoinPool.isQuiescent` cannot tell that, since it can count a thread that waits for a future as active; the test hung.
- That error numbers are enough. The check for false conflicts reported commits that had rightly failed, because the duplicate key in the *message* had changed.
- That the text of a warning is part of a response. Replay rightly commits when only that has changed, since the client got just the count. A form now asks with `SHOW WARNINGS`.
- That a lock is free once its holder's `ROLLBACK` is answered. The release reaches the sequencer a moment later, and a `SKIP LOCKED` read on another node skipped the row
  meanwhile. The oracle allowed this until `ROLLBACK` waited for the release; now only an overlapping transaction excuses a skipped row.

## The simulator's workload

Statements are values with a model. `Serializability` replays each transaction at its commit, and `ConsistentSnapshots` replays each prefix on the snapshot that
the transaction had then. The isolation levels differ only in which plain reads are compared. `BufferedStore` runs with its real threads, but each flush waits
for its drain, so seeds still replay; reads during a drain stay with the storage tests. 300 seeds took 132 s of CPU time, against 121 s before.

## What the checks find in the old code

The fix was reverted, and no regression test was used.

| Fault | Check | Result |
|---|---|---|
| Write skew after `ROLLBACK TO` | `InterleavingTest`, `SAVEPOINT` | Found, on one node and across nodes |
| Read skew after a snapshot advance | `InterleavingTest`, `SNAPSHOT_ADVANCE` | Found |
| Either | `blipdb simulate` | 20 of 357 seeds fail: 19 in `ConsistentSnapshots`, 1 in `Serializability` |
| Half a transaction after 1047 | `InterleavingTest`, `QUORUM_LOSS` | Found, in the first 0.2 s |

Error 1412 has only its regression test, since the scenarios contain no schema change.
