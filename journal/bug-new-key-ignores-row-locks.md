# Row locks do not exclude through a key that was added, dropped or converted

**Found by** an independent test of the core, with [the same fault of every table copy](bug-table-copy-releases-row-locks.md).

**Symptom.** An open transaction's row can be locked again after `MODIFY id VARCHAR(10)`, and its value inserted again after `ADD UNIQUE`. One transaction gets 1213 later; the stored data stays right.

**Cause.** A lock has only the bytes of its key. The new key has other bytes, or no former keyspace.

**Fix.** A converted primary key records no former keyspace, and the publication locks each primary keyspace that the new definition omits. It waits 0.5 s, and repeats after 2 s.

**Cost.** An attempt blocks the table's writers, who can deadlock behind it, and `NOWAIT` and `SKIP LOCKED` find its rows locked. Overlapping transactions of over 0.5 s can starve the change.

**Remains.** Secondary keys, keys that the collation migration converts, and nodes of release 0.2.0. Only its own node knows the values of an uncommitted row, so for an added key either the change
or unrelated inserts would have to wait for open writers. That was not built, since those are promised a replay instead.

**Test.** `TableCopyLockTest.changeOfPrimaryKeyWaitsForRowLock`, and one expected failure there.
