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
