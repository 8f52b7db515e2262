# A table copy releases row locks

**Found by** an independent test of the core.

**Symptom.** In a history with concurrent DDL, two clients charged for one order under `FOR UPDATE`. An `ALTER TABLE` that copies the table does not wait for the holder, and afterwards a second
transaction locks the same row. The first gets 1213 later. Locks of writes are lost too, as are keys of an index that is added or dropped. A transaction that was queued before the copy can get an outdated row, and then 1213.
In MySQL 8.4 the second waits. Release 0.2.0 has the bug too.

**Cause.** A lock names a keyspace. The publication switches to new keyspaces, and `TableChanges.deleteKeyspace` deletes the old ones without a lock.

**Open.** No fix was tried. The publication would have to wait for the holders, as `LOCK TABLES` does.

**Test.** `DefinitionKnownIssuesTest.rowLockExcludesDespiteACopyOfItsTable`, an expected failure.
