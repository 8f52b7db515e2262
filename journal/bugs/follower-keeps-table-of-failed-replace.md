# The follower keeps a table that a failed `CREATE OR REPLACE ... SELECT` has dropped

**Found by** an independent test (`follower_keeps_table_of_failed_replace`).

**Cause.** MariaDB logs `BEGIN`, a `DROP TABLE` and `ROLLBACK`, and `TransactionAssembler` discarded the `DROP` with the transaction.

**Fix.** A rollback no longer discards a `DROP`, which has committed implicitly.

**Test.** `SourceDialectTest.failedReplacementDropsTheTable`.
