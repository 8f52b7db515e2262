# The holder of a READ lock could write during an upgrade from 0.1.0

**Found by** an independent test of [the write guards](write-guards-ignored-during-upgrade.md), before their release.

**Symptom.** At cluster version 1, an `INSERT` after `LOCK TABLES t READ` succeeded. MySQL returns 1099.

**Cause.** `READ` takes the exclusive lock at that version, and the check for 1099 looked at the lock that was taken.

**Fix.** The session remembers which tables its statement named with `WRITE`.

**Test.** `UpgradeGuardTest.holderOfAReadLockCannotWrite` failed before.

**Cost.** None.
