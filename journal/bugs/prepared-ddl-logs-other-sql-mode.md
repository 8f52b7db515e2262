# Prepared DDL is logged with the sql_mode of its execution

**Found by** an independent test of the fixes for dumps, transactions and replicas.

**Symptom.** If `ANSI_QUOTES` or `NO_BACKSLASH_ESCAPES` changes between preparing and executing DDL, a replica stops, or silently stores another default.

**Cause.** `DefinitionContext.applyEdit` logs the prepared text with the current `sql_mode`.

**Fix.** The logged `sql_mode` has the parser flags of the statement's plan.

**Test.** `BinaryLogTest.replicaAppliesDefinitionsThatWerePreparedInAnotherMode`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
