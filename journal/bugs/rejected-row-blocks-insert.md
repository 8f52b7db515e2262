# A rejected row blocks an insert of its primary key

**Found by** an independent test of [the fix of its insert lock](rejected-row-takes-insert-lock.md). Release 0.2.0 has it too.

**Symptom.** At `READ COMMITTED`, an `INSERT`, with or without `IGNORE`, is rejected for a duplicate secondary key. While its transaction is open, another insert of that primary key
gets 1205. MySQL 8.4 does not wait.

**Cause.** The rollback of the row removes the claim of its insert lock, but not its key from `StatementClaims.writtenKeys`.

**Open.** A fix that removed the key was built and undone. The other insert no longer waited, but the first transaction then got 1213: its absent primary key is a certified read,
and the replay's error 1062 names another index. That is worse than the wait.

**Test.** `LockConflictKnownIssuesTest.primaryKeyOfARejectedRowIsInsertedByAnotherTransaction`.

**Closed** in 0.4.0. At `READ COMMITTED` the absent key of a rejected row is [no longer certified](queue-worker-fails-for-lower-insert.md), which removed the reason for its lock.
A first version did not wait for an uncommitted insert of that key, so an upsert updated the row of its other key; `InterleavingTest` found that. `UndoneInsertTest`.
