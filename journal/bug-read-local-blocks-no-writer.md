# READ LOCAL blocks no writer (open)

**Found by** an independent test of transactions.

**Symptom.** InnoDB treats `LOCK TABLES ... READ LOCAL` as `READ`. Here it is a snapshot.

**Cause.** [A decision](table-locks.md): `mysqldump` sends that statement by default, and a dump is promised to stop no writes.

**No fix.** One statement cannot both stop writes and stop none. Recognizing the dump programs by their spelling of it would fail for the next program.

**Test.** `TransactionKnownIssuesTest.readLocalLockBlocksWriters`, an expected failure.
