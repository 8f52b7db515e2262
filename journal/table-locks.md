# A WRITE table lock is a catalog record

## Problem

`LOCK TABLES ... WRITE` excluded only other WRITE locks. A program that reads a counter and writes it back under the lock lost the
updates of sessions that took no lock. The statement cannot be refused, because every default dump contains it.

## Options

Only the last was built, and none was timed.

| Option | Why not |
|---|---|
| Fail the holder if somebody else wrote the table | With autocommit, its earlier statements are committed by then, and such programs do not retry. |
| Every write reads and certifies a lock row | One more read per table and statement in the on-sale, which never locks tables. |
| Mark a table at its first lock, and read the row only for marked tables | Restoring a dump marks every table. |
| Store the lock row in the catalog keyspace | Chosen. |

Plans are cached by catalog version, so a plan already knows whether one of its tables is locked, and all other statements test one
empty list. The service behind GET_LOCK supplies acquisition, release and the cleanup after a crash. After acquiring, the holder
rewrites each table's descriptor unchanged. Every writer certifies that key, so one whose snapshot predates the lock cannot commit.

The cost is three catalog versions per lock and unlock, each of which invalidates all cached plans. Reads within a transaction do not
wait: their snapshot may be unable to move, and a `--single-transaction` dump would then fail with 1213.

## Shared locks, schema changes and readers

That design left three holes: `READ` blocked no writer, and `WRITE` blocked neither `TRUNCATE` nor a reader with `autocommit = 0`, who saw the
holder's intermediate states. None of the following was timed.

- **Shared locks** are one catalog row for each holder. A row with a list of holders would have needed its own cleanup after a crash; separate
  rows reuse that of the named locks. All rows of one `LOCK TABLES` and the descriptor rewrites are now one catalog edit, which is two
  catalog versions per lock and unlock for any number of tables, and needs no lock order.
- **Plans no longer know about locks.** A reader whose snapshot precedes the lock has to wait too, and its plan belongs to the older catalog. So a
  statement tests one flag of the latest catalog, which it already fetches for its privileges, and a lock invalidates no plan.
- **After the wait** a first statement, a writer and a `SERIALIZABLE` reader move their snapshot past the unlock. A later plain read at
  `REPEATABLE READ` keeps its snapshot, as InnoDB does, so a `--single-transaction` dump still cannot get 1213.
- **Schema changes** are checked in one place, by the tables that a catalog edit changes. Edits and lock acquisitions write one key, so they are
  ordered. A lock waits for an online change, which would otherwise publish its table under the lock.

`READ LOCAL` stays a snapshot, although InnoDB treats it as `READ`. It is what `mysqldump` sends by default, and the first release promised that
a dump stops no writes. With real locks, a nightly dump would have stopped the whole cluster's writes for hours after an upgrade.

`LOCK TABLES` first takes a row lock on the whole table, and drops it once the catalog edit has committed. So it waits for the holders of row
locks, who may have called a payment gateway and must not get 1213. Other open writers have their commits failed: waiting for them would need
every transaction to announce its tables to all nodes, which is a cost for applications that never lock a table.

Waiters used to poll, so `READ` locks could starve a `WRITE` lock. Each now first queues for a row lock that stands for its table, and holds that until it has the table lock.
That reuses the queues of the lock table, and losing such a lock loses only the order. Ordinary statements still poll.
