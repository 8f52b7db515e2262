# Independent test of histories under faults, release 0.4.0

## Method

Five nodes and two routers ran as processes, each node with its own network namespace and volume. About 50 direct and routed clients recorded every statement and answer, and a checker
that shares no code with the project compared the record with the promises. The workloads of the [earlier check](independent-check.md) ran beside new ones for what this release changed:

| Workload | Checked |
|---|---|
| Sales of a hot counter, in transactions and with autocommit, beside `FOR UPDATE`, savepoints and child rows | Exactly the stock is sold, a promised unit is sold, none is refused while stock remains, and `FOR UPDATE` is fresh and excludes sales |
| Get-or-create under a savepoint | Only kept inserts are stored, and a duplicate is readable |
| Queue workers with `SKIP LOCKED` at `READ COMMITTED` | A task has one worker, who gets no 1213 |
| Children beside a locked parent | Their count is constant under the lock |
| `FLUSH TABLES WITH READ LOCK`, beside two clients of `ALTER TABLE` | No commit while it is held |
| `ALTER USER`, `GRANT` and `REVOKE` | They hold at once on another node or router |
| `KILL` and `KILL QUERY` of the other clients | A killed session neither answers nor commits, and an interrupted statement stores nothing |

The checker detected each of 22 corruptions of a record.

## Results

| Run | Operations | Faults | Violations |
|---|--:|--:|---|
| Recorded, before the fix below, two runs | 67,706 | 21 | 4, all of `KILL` |
| Recorded, after it, two runs | 87,222 | 36, of them 7 power losses | None |
| Recorded, with pauses, cuts and kills only | 19,822 | 8 | 1, the error 1094 below |
| `blipdb check`, direct, two runs | 80,291 | 6 | None |
| `blipdb check --routers 2`, three runs | 274,121 | 12 | None |

Most runs shared eight cores with a second cluster, so they say nothing about latency. One more recorded run has no verdict: a node began a graceful shutdown
when it resumed from a pause, without logging a failure. Only a signal leads there. The fault schedule had sent none, and the sender was not found.

## Findings

- **A `COMMIT` that was sent after `KILL` had returned could commit**, for 4 of 242 killed transactions. `KILL` only scheduled the close of a direct connection, and an event loop reads its
  sockets before it runs such tasks. Waiting for that task would make `KILL` depend on a busy loop and on the closing handshake of TLS. Instead `KILL` marks the session, which then starts no statement.
- A write at `READ COMMITTED` gets 1213 under the global read lock if its transaction's earlier writes hold no lock. Its replay meets the lock, and assumes a cycle. For a write that matched no row,
  release 0.3.0 does the same. For an insert that was rolled back to a savepoint, it is new. The replay could wait, but must then be sure to keep no implicit lock and not to be part of a move.
  It is the known issue `global_read_lock_fails_writer_without_locks`.
- The first statement of a transaction that inserts a child, or deletes its parent, sometimes gets 1213 for a lock cycle when several of both meet: 19 times in 59,905 operations. No answer was wrong.
- `FLUSH TABLES WITH READ LOCK` waits until no schema change is pending, and later changes pass it. Beside two clients that alter tables without a pause, and under faults, 3 of 15 attempts exceeded a timeout of 10 s.
- One `KILL` of a routed session got 1094 after 10.6 s. About 0.1 s after it was sent, one node paused, and 0.2 s later the node that had issued the session's id crashed. Probably that node had killed
  the session, and crashed while it awaited the paused node's notice, so the repeated request found nothing. That is not confirmed: the record does not show whether the session was still open. Its transaction did not commit.
