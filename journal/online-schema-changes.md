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

## Certifying ranges after all

`CREATE INDEX` on a million rows took 11 to 17 s, against MySQL's 2.2. Each row cost a point read, to see whether its entry existed, and a
certified key on every node. Both serve only busy rows, which are few. A batch now first certifies its range and writes blindly, and falls
back to single rows for eight batches after a conflict. It also decodes only the indexed columns.

| Backfill, one quiet 4-core VM | Times MySQL |
|---|---|
| Single rows (`c761dfd`) | 6.6, 7.8, 5.1 |
| Ranges, mostly of 1,000 rows | 1.8, 2.0 |
| Ranges of 16,000 rows while there are no clients (`8d32e9f5`), alternating with the first | 1.0, 1.0, 0.9 |

The middle row was a bug. Clients were detected by seqnos beyond the batch's own, but a large batch is several log entries. Pipelined or
parallel batches were not built, because this was enough.

## Pacing

The duty cycle halves every 200 ms while there is a sign of overload, down to a sixteenth, and recovers in six seconds. The signs are the
batch's own barrier and commit latency, the apply lag of any member, and the CPU load of the building node. Client latency itself was
rejected as a sign, because it depends on the mix of statements and so has no baseline.

Three 4-core VMs held 20 GB. Builds of 30 or 40 s alternated during one on-sale, on a node with pacing and on another without. The table has
the write p99 of the median second, in ms, before and during each build, and the build's thousands of rows a second.

| On-sale | With pacing | Without |
|---|---|---|
| 85% of capacity on three nodes (`e3305ca4`, floor of a 32nd) | 110 to 118 at 9; 84 to 828 at 13 | 103 to 146 at 29; 1,339 to 4,190 at 33, and 13,850 a minute later |
| 80% of capacity on two nodes (`dea2a40e`) | 76 to 71 at 39; 50 to 61 at 45; 80 to 71 at 68 | 57 to 68 at 38; 68 to 93 at 30; 48 to 59 at 38 |

So a build slows to a third near saturation and is not slowed below it. The machines were too noisy to show that this prevents queueing: it
began during the second paced build. In a third series the on-sale was queueing before any build, probably at the node that shared its machine
with the clients. A build on another node did not slow down, because members do not report their CPU load to each other.

## Releasing a keyspace under writes

In the first of those series, `KILL QUERY` failed to cancel a build. Cancelling deletes the new index's range, and a certified range deletion
conflicts with every concurrent write, so it lost all 100 attempts. `DROP INDEX` and the publication of a copy had the same flaw.

The deletion is now uncertified. Writers already certify the table's descriptor. A transaction that only locks rows below SERIALIZABLE did
not, and the deletion was what made it fail once its rows had moved. Locking reads therefore certify the descriptor too. `DROP INDEX` at
2,200 writes/s then took 0.3 s.

## Finished builds on 20 GB

Three 4-core VMs, 20.2 million past bookings of 1,000 bytes (13 GB on disk with Zstandard), the on-sale at 1,000 writes/s on all nodes, and
an index on `bookings (email)`. The node that started it got SIGKILL after 40 s, and was restarted 30 s later.

With the backfill of `354133b`, another node resumed after 5 s and published the index after 448 s; the on-sale ran for all but the last 12.
On each node, the table and a scan of the index alone gave 20,423,339 rows and the same sum of `CRC32(id)`. No second had fewer than 684
commits, and 66 requests failed when their node died. The median second's write p99 was 48 ms, against 36 before the build. It exceeded 250 ms
for 3 s after the kill, for 15 s while the restarted node was cold (2.1 s at worst), and in one other second.

A second run, at `dea2a40e`, took 483 s: 30,000 rows/s until the on-sale ended at 12.3 million, then 127,000. All nodes again agreed, on
21,827,824 rows. No second had fewer than 605 commits, and the median second's p99 was 54 ms against 33. Around the restart it exceeded 250 ms
for 31 s, and reached 6.0 s. The clients of the cold node are the likely cause, but the figures were not separated by node.

## A lost update across a table copy

Deleting the old keyspace without certification (`dea2a40e`) also removed its conflict with plain reads. A bank workload under
repeated copies gained 3 units once in about 11,000 transfers. Its log showed a `REPEATABLE READ` transaction that had read a
balance before the copy was published, advanced its snapshot at its `UPDATE`, and undone a transfer in the new keyspace.

Plain reads now record the table's descriptor as their level requires. Certifying it at every level would also have worked, but
would fail commits that snapshot isolation allows. A 40 s run with far more copies had not reproduced the fault, so
`PendingChangeTest` interleaves the steps instead. A node built before this change would keep the fault when a newer node
publishes the copy, so the deletion is certified until all members support [cluster version 2](cluster-version.md).
