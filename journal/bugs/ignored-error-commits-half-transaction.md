# A client that ignores the error of a statement without tables commits half a transaction

**Found by** an independent test of clients. Release 0.2.0 has it too.

**Symptom.** A routed transaction reads a row and inserts a ticket. The row changes, and the node crashes. Spring 6.1.21 then ends a nested scope, or the `mariadb` program executes `USE`.
Each goes on to insert the payment, commits, and exits with 0. The payment exists and the ticket does not. Without the nested scope or `USE`, both report 1213 and commit nothing.

**Cause.** `StatementExecution.plan` gives the pending 1213 of an aborted transaction to any statement but `ROLLBACK`, and the error ends that state. In MySQL, `RELEASE SAVEPOINT`,
`SELECT DATABASE()` and `SHOW WARNINGS` never roll back, so clients send them on their own and may ignore their errors.

**Fix.** Only a statement that uses a table or commits reports the abort, including `SET autocommit = 1`. The others succeed. If one of them gets 1047 or 1213 of its own, the transaction becomes aborted instead of ending.
Failing them all until a `ROLLBACK` was rejected: a retry that begins with `SET` would never end.

**Test.** `AbortedTransactionTest`, which replaces the finder's expected failure.

**Cost.** A client that retries after 1047 from such a statement, without `ROLLBACK`, gets one more error. No format changes.
