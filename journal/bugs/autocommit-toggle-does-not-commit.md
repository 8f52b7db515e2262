# Enabling and disabling autocommit in one statement does not commit

**Found by** the developers of related fixes, and reproduced by an independent test.

**Symptom.** `SET autocommit = 1, autocommit = 0` does not commit the open transaction, so a later `ROLLBACK` discards writes that MySQL keeps.

**Cause.** `StatementExecution` commits only if autocommit is on at the end of the statement.

**Fix.** Enabling autocommit requests a commit for the end of the statement. Also, `SET autocommit = 1, @@transaction_read_only = 1` rolled the transaction back with its error 1568,
which is now reported before any assignment.

**Test.** `enablingAndDisablingAutocommitInOneStatementCommits` and `refusedAccessModeBesideAutocommitKeepsTheTransaction` in `TransactionComparisonTest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
