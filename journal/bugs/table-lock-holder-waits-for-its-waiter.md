# The holder of `LOCK TABLES` waited for a statement that waited for it

**Found by** an independent test, `table_lock_holder_waits_for_its_waiter`.

**Symptom.** Buyers insert tickets, whose trigger updates the parent row. The holder of `LOCK TABLES event WRITE` now and then gets 1205 for its `UPDATE event`, and no deadlock is reported.
Release 0.4.0 has the bug too.

**Cause.** An autocommit statement that has queued behind the table lock is granted its row locks, and then finds the table locked. `TableLockWait` released its locks only in the first table
that excluded it, and only if that was locked for writing. Here that is the child, which is locked for reading, so the lock on the parent row stayed.
The holder of a `READ` lock waited in the same way with `SELECT ... FOR SHARE`.

**Fix.** The waiter looks at every table in which it has a lock. If another session has locked it for writing, the waiter releases its unconfirmed locks there, and reports a deadlock if one remains.
If it is locked for reading, the waiter releases only the locks that exclude a reader, since its shared locks are compatible with that table lock.

**Test.** `TableLockWaiterTest.waiterKeepsNoLockInAnyLockedTable`. Three earlier versions of it passed without the fix: the first wait of an autocommit statement keeps no lock, so the statement has to
wait twice, and only its second request queues behind the table lock.

**Cost.** Each poll of a waiting statement makes one pass over the catalog's tables. Statements that do not wait are unchanged. Not measured.
