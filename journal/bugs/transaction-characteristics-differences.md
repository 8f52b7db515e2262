# Transaction characteristics are checked unlike in MySQL

**Found by** a review and an independent test of [the fix of access modes](access-mode-ends-early.md), which did not cause them. Still open; no fix was tried.

**Symptom.** `SET @a = (SELECT COUNT(*) FROM seat), @@transaction_read_only = 1` gets 1568. MySQL accepts it, and the access mode ends with the statement.
A `READ ONLY` session gets no 1792 for `OPTIMIZE TABLE` or `REPAIR TABLE`, which change nothing.
Without autocommit, `SET TRANSACTION` gets no 1568 after `SHOW TABLES` or DDL of a temporary table, and a new access mode of the session applies at once.

**Cause.** `checkCharacteristicsAssignable` counts the statement's own transaction as open. Table maintenance does not check the access mode. The other statements leave no transaction open.

**Test.** The cases of `transaction_characteristics_differences` in `SessionKnownIssuesTest`, which are expected to fail.
