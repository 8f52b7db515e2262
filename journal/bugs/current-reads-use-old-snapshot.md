# Locking reads and foreign key checks used the old snapshot

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** After a transaction's first read, `FOR UPDATE` and `DELETE` through a secondary index missed a row that an acknowledged commit had made match.
The child of a newly committed parent got 1452.

**Cause.** A statement's confirmation checked only the rows that it locked. Rejected rows and parents were left to the commit, which certifies nothing without writes.

**Fix.** The confirmation checks those reads too, and restarts the statement on a newer snapshot. It stops doing so after two restarts, when the snapshot is newer than the statement.
A later statement that writes nothing and sends no lock request now waits for a barrier, so that a lagging node cannot answer "no row" or "no parent" either.

Large results needed [another fix](large-locking-read-misses-new-match.md).

**Test.** `CurrentReadTest.writeSeesACommitAfterItsSnapshot`; `RowLockTest.laterStatementWithoutWritesSeesEveryCommit`.

**Cost.** That barrier, and a lookup in the window for each such read. Not measured.
