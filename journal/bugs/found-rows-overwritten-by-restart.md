# A restarted statement read its own FOUND_ROWS()

**Found by** an independent test of transactions.

**Symptom.** `INSERT ... SELECT NULL, FOUND_ROWS()` stored 1 instead of 3 if it had to wait for AUTO_INCREMENT values. So did a locking read of a changed row.

**Cause.** Undoing an execution restored `LAST_INSERT_ID()` and user variables, but not the found row count.

**Fix.** `StatementAttempt` restores it too. The same mistake applied to system variables: `SET x = @@x + (SELECT ... FOR UPDATE)` added twice, and stored 121 instead of 111.
A SET that reads tables now copies the session's settings first.

**Tests.** `StatementRestartTest.foundRowsIsThatOfThePreviousStatement`, `systemVariableIsAssignedOnce`.

**Cost.** Not measured.
