# Independent test of query batches, chained calls and native buffers

All runs used three node processes on four shared cores.

## What was tried

| Promise | Test | Result |
|---|---|---|
| A routed session answers as MySQL does, also from a [batch](query-batches.md), after an early `BEGIN`, and across moves | 99,602 random requests of 8 sessions, each compared with MySQL 8.4: variables, character sets, roles, `REVOKE`, temporary tables, locks, counts, status flags. A node paused every 2.3 s. Batches answered 2,479. | No stale read and no lost state. One missing lock check, fixed. |
| Stored programs behave the same through a router | 60 scripts, directly and routed under pauses, in 3 transaction modes: 2,331 statements. It ran after the first fix below. | The same rows and errors |
| Calls sell each unit once, and show no uncommitted value | 48 clients: calls that commit, roll back or fail depending on their predecessor, a trigger, interactive buyers and readers. `KILL`, `ALTER TABLE`, pauses, crashes and evictions. Every result, message and variable was checked against the final rows. Three runs had 10,254 sales and 1,972 chained writesets. | No violation. One lost connection per SQL error, fixed. |
| At `REPEATABLE READ`, a count under `GET_LOCK` sees the previous holder's commit | 7,560 transactions in the same runs, after five kinds of first statement | No count occurred twice |
| No reader sees a reused write buffer | 2.9 GB of writesets beside 25 old snapshots, 43 slow readers, a queue, `TRUNCATE`, a backup, a crash and two full copies | No wrong row. Anonymous memory stayed between 727 and 942 MB in the second half. |

Expired passwords, the audit log, pipelining, binary prepared statements and the lock scheduler's changes were only read, or not examined.
A second run of the buffers, with 2.6 GB, followed "Let a buffer's writer and drain prefetch without checks" and found nothing either.

## Fixed

- **An SQL error in a procedure or trigger closed a routed connection**, and the next move after `SIGNAL` failed. The status that a node exports has the
  session's conditions, whose exception Jackson can neither write nor read.
- **A call that was recovered from its commit lacked its error** in `SHOW WARNINGS` and `@@error_count`. `RoutedProgramErrorTest` covers both.
- **A view ignored `LOCK TABLES`** on a table that a temporary table of the reader hides.
- **The result sets of a call reported its warning count at the time of sending**, which included the error after a recovered commit. MySQL reports 0. `ProcedureResultTest` covers it.
- **`FOUND_ROWS()` differed** after `UPDATE`, `DO`, `SHOW`, `CREATE TABLE ... SELECT` and a reset. A failed query had only preserved that difference.
- **A denied statement started a transaction** without `autocommit`. `SessionStatusComparisonTest` covers these two. Temporary DDL, a ping and an impossible `UPDATE` remain [known issues](../docs/known-issues.md).

## Seen, without a minimal test

- Calls with a handler for `SQLEXCEPTION` got 1213 from a lock cycle, although every buyer locks the event before the row that the trigger updates. Other
  transactions held foreign key references to that row. It took node faults: 284 times beside 2,694 sales with them, and never beside 1,695 without. No such call committed.
