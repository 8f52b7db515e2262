# One lock request for a batch

## Problem

A driver's `executeBatch` sends its writes without waiting, pipelined or as one request, but each took its own quorum round: 3.7 s for 1,000 updates at a round trip of 2 ms.

## Options

| Option | Verdict |
|---|---|
| Execute several statements, hold their responses, and lock once | A restart would have to rewind the session, its record and its output over several statements. A router sends one request at a time, and each response carries the session's state. |
| Answer at once and lock in the background | A row count is a claim |
| Predict the locks by a dry run, take them, and then execute each statement as usual | Chosen. It executes twice, about 20 µs against a round, and a wrong prediction costs only time. Replays, moves and exactly-once are untouched. |

- **The dry run has a transaction of its own**, so it leaves no access, update lock or certification in the real one. It cannot see that one's writes, so it skips the checks of parents.
  Skipping all foreign key work was a wrong guess: the `DELETE` of a parent then took a second request, for its children's range.
- **The request never queues.** In key order it could deadlock with a client that locks in statement order. After a denial the locks of that statement and of all later ones are released, before the statement waits.
- **A router shows the node the queued packets**, as a hint. Letting it send several requests would have changed what a fence and an outcome mean.
- An `INSERT` that generates an id and has another unique key ends a batch. The dry run would use up the id, or lock the wrong one.

## Result

Batches of 1,000 statements through a router, on three nodes 2 ms apart that shared three cores with router and client. The last of three batches, in ms, with their commit:

| Client | Inserts before | After | Updates before | After |
|---|--:|--:|--:|--:|
| MariaDB Connector/J | 3,733 | 733 | 3,719 | 813 |
| With server-side preparation | 3,645 | 668 | 3,999 | 362 |
| Connector/J with `rewriteBatchedStatements`, which merges inserts | 44 | 110 | 3,583 | 284 |

The first batches, on cold JVMs, took up to 1,582 ms after the change. What remains is the hop between router and node for each pipelined request.

## After a failed statement

An insert that failed its foreign key kept its predicted insert locks, so others waited for a row that did not exist. It now releases them before its own request. The dry run undoes the inserts that it can foresee, or each
ignored duplicate would cost a round. The ranges of the statements behind it stayed too, because an executed statement may rely on a covering range. A range is now released unless it contains a key that the transaction has locked.
