# Inserts without an index entry locked only on their own node

`implicit_locks_do_not_exclude`, **found by** an independent test.

**Symptom.** A locking read on another node neither waited nor got 3572 for an uncommitted row of a table without any key, or for any but the first of a table whose only key is generated.
A search for the same mistake found the rows of an `INSERT` with a locking subquery whose rows were locked already.

**Cause.** `LockPlanner.needsExclusion` required an index entry of a statement that generates its keys, and a new read lock of a write with a locking clause.

**Fix.** Every write of an open transaction requests its keys. Generated ones are [weak](../weak-locks.md), so the statement waits no longer than before.
Without an index entry they stay implicit too, and their loss does not fail the transaction, as before.

**Remains.** The writes beyond the lock table's capacity, [which have another cause](large-insert-does-not-exclude.md). Autocommit statements still lock implicitly, and commit before they are answered.

**Tests.** `OpenWriteLockTest.lockingReadSeesAnUncommittedInsert`, and two tests of `ImplicitLockKnownIssuesTest`.

**Cost.** A weak request for each such insert, and a round for its `ROLLBACK`. The tables of the on-sale have index entries, and sent that request already.
