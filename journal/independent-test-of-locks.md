# Independent test of the lock changes of 0.4.0

Three real nodes and a router ran beside release 0.3.0 and MySQL 8.4. The tester had written none of the changes.

## Found

| Finding | Evidence | Result |
|---|---|---|
| At `READ COMMITTED` two transactions each updated a row, missed the other's update in a locking scan, and both committed. | Four forms of query. MySQL waits or gives 3572, and 0.3.0 fails the second commit. | Fixed, `ReadCommittedGapTest` |
| A sale or an insert of generated keys that queued behind `LOCK TABLES ... WRITE` or `LOCK=SHARED` got 1213 for the lock that it was then granted. | 305 errors beside 55 table locks, and 144 beside 25 rounds of changes. None afterwards. | Fixed, `TableLockWaiterTest` |
| A first sale got 1213: it had waited with its increment lock, ran again as an ordinary update, and passed another holder. | 8 in 4,479 transactions; none in 5,487 afterwards | Fixed, `HotCounterTest` |
| `SKIP LOCKED` omitted free rows, also in 0.3.0: a read that chose a lower row in its second execution kept the first one locked. | Six workers got an empty result beside a row that was free throughout, 243 times for 7,012 jobs, and never on MySQL. A release at the statement's end left 37 for 2,540, and one before the second request none for 4,219. | Fixed, `SkipLockedSnapshotTest` |
| The holder of an undone sale got 1213 at its commit. | MySQL and 0.3.0 make the other buyer wait. | [Undone](counter-reservations.md) |
| So did the holder of an undone insert at `SERIALIZABLE`. | The same | [Undone](bug-savepoint-rollback-keeps-insert-locks.md) |

A rejected row now stays certified only if another transaction had it locked. Waiting for that holder, as InnoDB does, was not built: two `DELETE` statements that
scan each other's rows deadlock in MySQL, and commit in 0.3.0. Certifying all rejected rows would fail queue workers again.

## Held

| Test | Result |
|---|---|
| 12 buyers with 16 kinds of sale, refund and rollback, at two levels; also through the router during 10 pauses, and with a full lock table | The stock was exact in every run, in over 30,000 transactions. |
| Random writes and savepoints on 7 keys of three tables at `READ COMMITTED` | 19,446 commits; no orphan or duplicate in 12,670 checks |
| Sales, `SKIP LOCKED` workers and a row as mutex, beside key changes, resets of `AUTO_INCREMENT`, table locks, `FLUSH` and dumps | 5,467 sales. No row had two holders, no id was repeated, and the dumps were consistent. |
| A copy that waits for an idle holder, with `KILL`, `KILL QUERY`, and a pause and a crash of its node | The holder committed, and the change ended. Each attempt delayed a writer for 0.8 s. |

## Still 1213, as in 0.3.0

- Sales of a hot counter that count their children afterwards: 85 to 109 of about 530 transactions, against 91 to 99. The count differs, so no replay can hide it. MySQL runs them in turn.
- Two holders that each need the other's units for a second sale: 2 to 16 of about 380, against 19 to 33.
- Transactions with an undone sale that are replayed twice: 5 of about 2,300.
- A sale that matched no row, if a refund commits before its transaction writes; and a `SKIP LOCKED` read whose replay at the start of a copy chooses another row.

## Changed tests

`InterleavingTest` had lost all scans at `READ COMMITTED`. They are serializable there while no key enters their gaps, and run again in two such sets. `INSERT IGNORE`, the upsert
and the failing insert depend on an absent key, and rightly stay out. The other changes follow from the changed promises, and keep their strictness.
