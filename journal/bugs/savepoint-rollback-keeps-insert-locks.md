# ROLLBACK TO SAVEPOINT keeps insert locks

**Found by** an independent test of the [insert locks](read-committed-lock-misses-open-insert.md), before their release.

**Symptom.** After an insert was undone that way, the `DELETE` of its parent gets 1205, and `NOWAIT` at `READ COMMITTED` 3572. Both succeed on MySQL.

**Cause.** The lock table releases a transaction's locks only all at once. For generated keys and for `READ COMMITTED` this is new; the missing wait that it replaced was worse.

**Open.** No fix was tried. The undone insert's parent and absent key stay certified reads, so releasing its locks would turn the other's wait into 1213 for their holder, as it did for
[a rejected row](rejected-row-blocks-insert.md). Its [reference lock](child-insert-ignores-parent-lock.md) stays too.

**Test.** An expected failure in `LockConflictKnownIssuesTest`.

**Narrowed** in 0.4.0. The rollback releases the locks of the undone keys, and the references that only undone statements have made (`UndoneInserts`). Their reads become plain reads of the transaction's level.
Dropping them at every level was rejected: the client has seen that the key was absent, so it would allow write skew at `SERIALIZABLE`. A release at that level was tried and undone: the holder
got 1213 if another transaction inserted the key or deleted the parent. Release 0.3.0 makes both wait, and so does MySQL 8.4 unless the savepoint precedes all other statements. `UndoneInsertTest`.

**Remains.** Where reads are certified, locking reads wait too. That needs a lock mode which excludes only inserts, also those of autocommit statements.

## Closed

Where reads are certified, the rollback replaces each insert lock by an `ABSENT` lock, which conflicts only with insert locks, table locks and writesets that write its key. For that, every insert now presents an insert lock, also in autocommit.
The references to parents stay, as they do in MySQL. A replay repeats the undone insert, and would wait for a reader who has locked the range since; it omits the insert lock where it holds the `ABSENT` one.

**Test.** `UndoneInsertTest`, and `HotCounterTest.insertThatWasUndoneAfterASaleExcludesOnlyInserts`.
