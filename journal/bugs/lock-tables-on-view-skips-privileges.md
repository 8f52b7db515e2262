# LOCK TABLES on a view needed no privilege on its tables

**Found by** an independent test of access control.

**Symptom.** An account with only `SELECT` on a table locked its own view of it for writing, and blocked the table on all nodes.

**Cause.** `LOCK TABLES` was required only on the view's database.

**Fix.** Each table and view that the view reads needs `SELECT` and `LOCK TABLES` from the definer, or in an invoker view from the session. Otherwise the error is 1356, as in MySQL 8.4.

**Elsewhere.** `READ LOCAL` takes a snapshot and no lock, so it is unchanged. `FOR UPDATE` through a view needs its additional privilege only on the view; MySQL 8.4 accepted the same statements.

**Test.** `AccessCheckTest.lockOfAViewNeedsThePrivilegesToLockItsTables`.

**Cost.** Not measured.
