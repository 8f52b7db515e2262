# A follower drops a check by a name that its source lacks

**Found by** an independent test of the follower's fixes.

**Symptom.** After `RENAME TABLE draft TO sale`, `DROP CONSTRAINT IF EXISTS sale_chk_1` does nothing on MariaDB, and drops the check `draft_chk_1` on the follower.

**Cause.** As in MySQL, the check is renamed with its table. `ImpliedActions` translates the source's name, but the new one also matches.

**Fix.** `ImpliedActions` tests the condition against the source's names, which also excludes the name that was generated here for a column's check.
`ADD CONSTRAINT IF NOT EXISTS` had the same mistake, and stops replication if only one side has the name.

**Cost.** That stop.

**Tests.** `MariaDbFollowerTest.checkIsNotDroppedByANameThatTheSourceLacks`, `checkOfAColumnIsNotDroppedByItsGeneratedName` and `conditionalCheckWithTheNameOfARenamedOneStopsReplication`.
