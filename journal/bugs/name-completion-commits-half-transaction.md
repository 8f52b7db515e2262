# The interactive mysql program commits half a transaction

**Found by** an independent test of the fixes of sessions.

**Symptom.** A routed transaction reads a row and inserts a ticket. The row changes, and the node crashes. On a terminal, `mysql` 8.4 then executes `USE bank`, inserts a payment and commits,
without showing an error. The payment exists and the ticket does not. With `--no-auto-rehash`, or with the `mariadb` program, an error is shown and nothing commits.

**Cause.** After `USE`, the program sends `SELECT * FROM t LIMIT 0` for each table to complete column names, and ignores the errors. That query uses a table, so it
[reports and ends the abort](ignored-error-commits-half-transaction.md).

**Fix.** A query with `LIMIT 0` returns only metadata, so like `SHOW` it leaves the error pending.

**Test.** `AbortedTransactionTest.ignoredErrorOfAQueryForColumnNamesCommitsNothing`.

**Cost.** None is known. No format changes.
