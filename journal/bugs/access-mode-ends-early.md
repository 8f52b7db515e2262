# The access mode of a transaction ends earlier than in MySQL

**Found by** an independent test of the fixes for dumps, transactions and replicas.

**Symptom.** A transaction's `READ ONLY` or `READ WRITE` does not outlast a second `BEGIN` or `SET autocommit = 1`, nor that of `SET TRANSACTION` a `SHOW CREATE TABLE`, `SHOW GRANTS` or refused write. A write can then succeed where MySQL gives 1792. DDL of temporary tables ignores `READ ONLY`.

**Cause.** `SessionTransaction` returns to the characteristics of the session whenever a transaction ends, and these `SHOW` statements and refused writes have one. DDL of temporary tables does not check the access mode.

**Fix.** These statements pass the access mode and isolation level to the next transaction, except those of the snapshot of `LOCK TABLES ... READ LOCAL`, which the client has not chosen.
DDL of temporary tables checks the access mode.

**Test.** `TransactionComparisonTest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
