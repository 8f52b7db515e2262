# The interactive mysql program commits half a transaction

**Found by** an independent test of the fixes of sessions. Still open; no fix was tried.

**Symptom.** A routed transaction reads a row and inserts a ticket. The row changes, and the node crashes. On a terminal, `mysql` 8.4 then executes `USE bank`, inserts a payment and commits,
without showing an error. The payment exists and the ticket does not. With `--no-auto-rehash`, or with the `mariadb` program, an error is shown and nothing commits.

**Cause.** After `USE`, the program sends `SELECT * FROM t LIMIT 0` for each table to complete column names, and ignores the errors. That query uses a table, so it
[reports and ends the abort](bug-ignored-error-commits-half-transaction.md). `Plan.canFailTransaction` could be false for a query that reads no row.

**Test.** `AbortedTransactionTest.ignoredErrorOfAQueryForColumnNamesCommitsNothing`, which is expected to fail.
