# A killed DROP TABLE still dropped its table

**Found by** an independent test of the core.

**Symptom.** `DROP TABLE`, `DROP DATABASE` or `TRUNCATE` waited for an open transaction or for other DDL. `KILL` succeeded, but the statement committed when the wait ended.

**Cause.** A catalog edit waited uninterruptibly, and nothing checked for `KILL` between the wait and the commit.

**Fix.** `CatalogTransactions` runs the statement's interrupt check during and after each wait that precedes the commit. That covers all schema and account
statements, and the publication of an online change. No format changes. The wait for row locks still ends after 50 s, whatever `lock_wait_timeout` is.

**Test.** `DefinitionInterruptionTest.killEndsADropThatWaitsForATransaction`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
