# Online schema changes

## Problem

An index must be built during an on-sale without stopping writes or missing a row, and the build must survive its node.
Migrations also put several actions in one `ALTER TABLE` and expect all or nothing.

## Options

Only the last one was built. The others were rejected by reasoning, so they have no figures.

| Option | Verdict |
|---|---|
| Run the statement in the total order on every node, as Galera does | Stops all commits for the whole build. |
| A state per index (write-only, backfill, public), as the design proposed | The planner and every write path must know the states. Checks, foreign keys and type changes each need a state machine of their own, and a statement with several actions is not atomic. |
| Block the table's writers during a copy, as MySQL does | An open transaction cannot move its snapshot past the change, so it could only fail. |
| **One pending target definition per table** | Queries never see it and DML calls one listener. Index builds, copies and validation share progress, recovery and cancellation. Publishing is one catalog write. |

No delete-only state is needed. Every writer certifies the table's descriptor, so no two schema versions ever commit
writes in the same interval of the log.

## Progress on hot rows

Certifying the scanned range would let one busy row fail every batch. A batch instead certifies only the indexed columns
of the rows that still lack an entry. A write that invalidates such a row also gives it its entry, so the retry skips it.
`PendingChangeTest` checks both halves of that argument step by step.

## Measurements

Three nodes on one shared 32-core machine whose load average was 28 to 41, so the times are upper bounds.

Index on `bookings (status, event_id)`, about 340,000 rows, no client load. Alternating starts, two builds after each:

| Backfill | First build (s) | Second build (s) |
|---|---|---|
| Scans the keys, then reads each row again in the certified transaction | 9.50, 10.79, 11.16 | 7.43, 8.23, 8.02 |
| Uses the scanned value and only certifies the key (kept) | 6.89, 7.58, 7.21 | 5.83, 7.44, 5.96 |

One run of the first variant under `./blipdb bench --rate 1000 --history-gb 0.3`:

| Change | Rows | Time (s) |
|---|---|---|
| Index on `bookings` | 310,000 | 11.15 |
| Unique index on `bookings` | 310,000 | 12.93 |
| Index on `seats (status)`, which every sale writes | 150,000 | 2.99 |
| Type change on `seats` | 150,000 | 5.69 |
| Add a column; drop it | 310,000 | 0.04; 0.08 |

No request failed, the history check was clean, and 187 of 64,548 transactions were retried, ordinary conflicts included.
The write p99 of single seconds was mostly 8 to 28 ms, against 9 to 19 ms before and after. Four seconds had a p99 of 104
to 222 ms, reads included, near the start or end of a change. Their cause is not established; every catalog version
invalidates all cached plans, and the machine was overloaded.

One thread runs one batch per commit round, which limits the load on the cluster without a setting. At the measured rate
20 million rows would take 6 to 12 minutes (an estimate). Parallel ranges would shorten that at the clients' expense.

## Failures and wrong guesses

- Non-unique entries were first backfilled as ordinary writes, on the assumption that index entries never conflict. They
  do, so a batch could fail a client that moved the same row. They are now uncertified.
- That would have broken `ADD FOREIGN KEY` with a new child index: a parent's deletion can miss a child that has no entry
  yet, and commit after validation has passed that child. Entries stay certified in this one case.
- A copy that adds an `AUTO_INCREMENT` column first locked the new counter in each client's transaction.
  `ChangeUnderWritesTest` then hit the 50 s lock timeout. After publication, a new transaction held a row lock and waited
  for a block reservation, the reservation waited for an old transaction's lock on the counter, and that one waited for
  the row. The deadlock detector cannot see the first wait. The copy now has a temporary counter.

## An unfinished build on 18 GB

Commit `c5969ab`, three 4-core VMs 2 ms apart, 18.1 million bookings, and the on-sale at 1,000 writes/s on two nodes. Without a
build, its write p99 was 28 ms.

- The index on `(status, updated_at)` advanced by 34,000 rows/s on the node without clients.
- That node got SIGKILL after 30 s. Another resumed within 5 s, at 14,000 to 26,000 rows/s.
- About two minutes later the on-sale began to queue. Its p99 had reached 37 s when the run was stopped, at 7.3 million rows.
  The building node's VM was losing 33% of its CPU time to the host, and the build was 18% of that node's profile. Their shares
  in the overload were not separated. A build does not slow down when its node's clients queue.

The index was never published, so this run does not show that it misses no row.

## A finished build on 15 GB

Commit `8784e5c`, three 8-core VMs, and the on-sale at 1,000 writes/s on all of them. An index on `bookings (email)` took 677 s; the
on-sale ran during the first 626 s. The median second's write p99 was 48 ms and the worst 221 ms, against 54 and 311 ms in the five
minutes before. No second had fewer than 907 commits. Afterwards, the index and the table both gave 15,544,834 rows and the same sum
of `CRC32(CONCAT(id, email))`. No node was killed in this run.
