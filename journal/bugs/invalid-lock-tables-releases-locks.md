# An invalid LOCK TABLES released the earlier locks

**Found by** an independent test of the fixes of queries.

**Symptom.** `LOCK TABLES missing READ, missing READ` got 1146 and released the earlier locks, so other sessions could write. So did a name that is empty, too long or ends with a space. MySQL gives 1066, 1103 or 1059, and keeps the locks.

**Cause.** MySQL's parser refuses these names. BlipDB treated them as missing tables, for which `ImplicitCommitException` releases the locks. That came with the fix of [locks that outlast an error](table-locks-outlast-rename-or-error.md).

**Fix.** `ParsePhaseChecks` checks the names, as it does for DDL. A repeated name or alias is 1066 before any table is resolved.

**Test.** `DefinitionLockComparisonTest.lockTablesWithAnInvalidNameKeepsTheEarlierLocks`.

**Cost.** A table that is named twice needs an alias, as in MySQL. No format changes.
