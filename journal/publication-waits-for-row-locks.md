# A change of keys waits for row locks

## Problem

A lock is a keyspace id and key bytes. A copy has other keyspaces, and a new or converted key has other bytes. Three known issues followed: two holders of one row, free rows that
`SKIP LOCKED` skipped, and locks that were forgotten after 16 copies. Each had an expected failure in `TableCopyLockTest`.

## Options

| Option | Result |
|---|---|
| Each index lists its former keyspaces, and statements look there too | Release 0.3.0. It cannot cover a key whose bytes change, nor an added one, whose values only the inserter's node knows. |
| Queue for the table again and again | Built earlier and [undone](bugs/primary-key-change-locks-free-rows.md): 77 of 183 `SKIP LOCKED` reads of free rows were empty, and writers stalled for as long as any row was locked. |
| Queue until the holders end, as MySQL does | Not built. One idle transaction would stop an on-sale. |
| Queue for 0.8 s, and again only when those holders have ended | Chosen. An idle transaction costs the others one attempt. |

## How it works

- The edit that publishes takes the table locks itself, in one request with the id sequence and the descriptors. That is the order of `DROP TABLE`, it holds no table while it waits for other DDL,
  and deadlock detection sees all of it. A guard in a second transaction, as `LOCK TABLES` has, could lose its lock unnoticed.
- The locks are promised, so their loss fails the commit, and belong to a single statement, so a paused node loses them after 150 ms.
- They cover every index, because a lock on an absent unique key has none in the primary index, and exclude the reference locks of children.
- While it pauses, the runner commits an empty batch each second. Otherwise every other node would take the change for abandoned, and add attempts of its own.
- The lock of `LOCK=SHARED` is a field of the pending change instead of a session's row. The change starts only once it has the lock, and keeps it on any node.

A first design certified the whole range at the commit instead of promising the lock. It was dropped before it was built: such an access enters the conflict window, and a concurrent
`SKIP LOCKED` takes every key with a recent conflict for locked.

## A long write beside repeated changes

An `UPDATE` of 20,000 rows waited 9 to 25 s beside back-to-back copies. Waiting for row locks does not help it: it finds its definitions outdated before it has requested any.
It now locks the descriptors before it executes again. That also covers instant changes. It gives that lock up when it has to wait for `LOCK TABLES`, whose holder may need it.

The script then still got one 1213 in 25 s. A batch of one row held its key in the copy while it waited for the row's mapping, and the writer that had the mapping went on to need that key.
A batch now waits only for the first lock that is taken, and takes the others without queueing.

## A copy behind the buyers

With 15 buyers who took 30,000 seats in key order, a copy of that table did not end within 60 s, and not before the sale did. Its batches reached the locked rows, shrank to one row, and followed
the buyers from then on. A batch cannot pass a locked row, whose writer may roll back. A stuck copy therefore alternates with a batch that backfills rows further on and records no progress.
Once the buyers are among rows that are copied already, the batches pass them without a lock.

## The upgrade

A routed transaction can hold a lock in a former keyspace across the version change. Making statements wait for such holders left a gap between a takeover and its replay, or deadlocked two holders.
Instead each node moves those locks to the current keyspaces before its first statement, with one command. `FormerKeyspaceLocks` is all that reads the old field.

## Cost

Writers of the table stall for as long as its longest open transaction lasts, up to 0.8 s. Transactions that always overlap and take longer than that can hold a change off until `lock_wait_timeout`.
