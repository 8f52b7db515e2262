# READ LOCAL blocks no writer

**Found by** an independent test of transactions.

**Symptom.** InnoDB treats `LOCK TABLES ... READ LOCAL` as `READ`. Here it is a snapshot.

**Cause.** [A decision](../table-locks.md): `mysqldump` sends that statement by default, and a dump is promised to stop no writes.

**No fix.** One statement cannot both stop writes and stop none. Recognizing the dump programs by their spelling of it would fail for the next program.

**Test.** `TransactionKnownIssuesTest.readLocalLockBlocksWriters`, an expected failure.

## Closed

`READ LOCAL` is now `READ`. Only the spelling `READ /*!32311 LOCAL */`, which the binaries of `mysqldump` 8.4 and `mariadb-dump` 10.11 contain, gets the snapshot.
The objection above is weaker than the bug: a dump program that is not recognized gets MySQL's behaviour, which stops writes but is right.
The connection attribute `program_name` was not used, because a proxy can drop it, and a dump would then stop writes.

**Test.** `DefinitionLockTest.readLocalBlocksWritersUnlessADumpProgramSendsIt`.
