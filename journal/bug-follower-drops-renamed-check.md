# A follower drops a check by a name that its source lacks

**Found by** an independent test of the follower's fixes.

**Symptom.** After `RENAME TABLE draft TO sale`, `DROP CONSTRAINT IF EXISTS sale_chk_1` does nothing on MariaDB, and drops the check `draft_chk_1` on the follower.

**Cause.** As in MySQL, the check is renamed with its table. `ImpliedActions` translates the source's name, but the new one also matches.

**Open.** No fix was attempted.

**Test.** `MariaDbFollowerTest.checkIsNotDroppedByANameThatTheSourceLacks`.
