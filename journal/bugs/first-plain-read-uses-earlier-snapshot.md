# The first plain read uses the snapshot of an earlier locking statement

**Found by** one failure of `HotRowTest.writeOfAReaderOnAnIsolatedNodeExcludes`, which read 9910 instead of 9909 after a decrement had committed.

**No update was lost.** On unchanged code it recurred in 7 of 175 runs with `SKIP LOCKED`, with equal and with different seeds. In the 100 runs that also read after the transaction, 3 of them failures, all three nodes had 9909.
The test read on the connection whose `SKIP LOCKED` transaction was still open, and whose snapshot preceded the commit. It usually passed by accident: the row was contended, so the
[update lock](../update-locks.md) moved the snapshot. In the failing runs it did not. The four of them that were timed are those in which the isolated node needed about 50 ms to commit, instead of 2.

**Why one seed gave different runs.** Schema changes and id reservations block real threads, so the setup took 52 different virtual durations in 100 runs with seed 1. That shifts the cut against the timers of the group.

**MySQL 8.4 answers 9909** at both levels, since its snapshot starts at the first plain read. Here the answer is allowed: the transaction is serializable before the decrement, and its snapshot has every
commit that was acknowledged before its first statement. MySQL's answer needs a read barrier at that read, which would add a round to every sale that locks its event and then counts.

**A related defect.** At `REPEATABLE READ`, `BEGIN`, a write or locking read, `GET_LOCK` and then a count missed the commit of that lock's previous holder. Nothing certifies the count at that level, so an application that is
right on MySQL could sell a seat twice. A row lock had no such gap, since its holder's commit already moves the snapshot.

**Fix.** The first plain read at that level moves to the node's latest snapshot, which takes no round. The test reads on new connections to all three nodes.

**Test.** `SnapshotStartTest`.

**Other tests.** With that accidental move switched off, none of the other 650 tests of the package `interleaving` failed for it. That run did show that a first version of the fix
also moved the snapshot of a dump's `READ LOCAL`, so only a write or locking read now makes it move.
