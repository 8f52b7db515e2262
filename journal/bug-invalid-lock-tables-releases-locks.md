# An invalid LOCK TABLES releases the earlier locks

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** `LOCK TABLES missing READ, missing READ` gets 1146 and releases the earlier locks, so other sessions can write. So does a name that is empty, too long or ends with a space. MySQL gives 1066, 1103 or 1059, and keeps the locks.

**Cause.** MySQL's parser refuses these names. BlipDB treats them as missing tables, for which `ImplicitCommitException` releases the locks. That came with the fix of [locks that outlast an error](bug-table-locks-outlast-rename-or-error.md).

**Test.** `DefinitionKnownIssuesTest.lockTablesWithAnInvalidNameKeepsTheEarlierLocks`.
