# Table locks outlast a rename or an error

**Found by** an independent test of DDL.

**Symptom.** Other sessions get 1205 where MySQL 8.4 lets them proceed: for the old, intermediate or refused name of a rename under `LOCK TABLES`, and for a
locked table after its holder's next `LOCK TABLES` has failed with 1146.

**Cause.** [A rename locks each new name](rename-releases-table-lock.md) and releases none. That fix stays, because without it other sessions write the locked table.
`LOCK TABLES` fails while it is planned, before it releases anything.

**Fix.** After a rename, the session releases the names that none of its locked tables has. A `LOCK TABLES` that fails after its implicit commit releases the earlier locks. No cost is known.

**Tests.** `DefinitionLockComparisonTest.renameLeavesNoLockOnAnUnusedName` and `failedLockTablesReleasesTheEarlierLocks`.
