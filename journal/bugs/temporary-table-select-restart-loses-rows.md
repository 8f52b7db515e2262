# CREATE TEMPORARY TABLE ... SELECT left an empty table after a restart

**Found by** an independent test of transactions.

**Symptom.** If one of 2,000 copied rows had changed since the snapshot, the statement gave 1050. With `IF NOT EXISTS` it succeeded, and the table was empty.

**Cause.** The statement dropped its table only if its execution threw. When the later confirmation of its locks failed, the rollback removed the rows but not the table.

**Fix.** `StatementAttempt.discardEffects` drops the temporary tables that the attempt has added. That covers a restart, a failed confirmation and the retry of an autocommit statement.

**Test.** `StatementRestartTest.temporaryTableGetsAllSelectedRows`.

**Cost.** Not measured.
