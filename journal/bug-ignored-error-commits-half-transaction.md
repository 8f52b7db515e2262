# A client that ignores the error of a statement without tables commits half a transaction

**Found by** an independent test of clients. Still open; no fix was tried. Release 0.2.0 has it too.

**Symptom.** A routed transaction reads a row and inserts a ticket. The row changes, and the node crashes. Spring 6.1.21 then ends a nested scope, or the `mariadb` program executes `USE`.
Each goes on to insert the payment, commits, and exits with 0. The payment exists and the ticket does not. Without the nested scope or `USE`, both report 1213 and commit nothing.

**Cause.** `StatementExecution.plan` gives the pending 1213 of an aborted transaction to any statement but `ROLLBACK`, and the error ends that state. In MySQL, `RELEASE SAVEPOINT`,
`SELECT DATABASE()` and `SHOW WARNINGS` never roll back, so clients send them on their own and may ignore their errors. The error should stay pending until a statement uses data or commits.

**Test.** `RouterKnownIssuesTest.ignoredErrorOfAStatementWithoutTablesCommitsNothing`, which is expected to fail.
