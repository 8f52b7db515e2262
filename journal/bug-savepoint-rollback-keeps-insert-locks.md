# ROLLBACK TO SAVEPOINT keeps insert locks (open)

**Found by** an independent test of the [insert locks](bug-read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** After an insert was undone that way, the `DELETE` of its parent gets 1205, and `NOWAIT` at `READ COMMITTED` 3572. Both succeed on MySQL.

**Cause.** The lock table releases a transaction's locks only all at once. For generated keys and for `READ COMMITTED` this is new; the missing wait that it replaced was worse.

**Open.** No fix was tried. It needs a command that releases single locks.

**Test.** `LockConflictKnownIssuesTest.parentIsDeletedAfterTheRollbackOfItsChildToASavepoint`.
