# Table locks and savepoints differ from MySQL in transactions

**Found by** the developers of related fixes, and reproduced by an independent test.

**Symptom.** `AND CHAIN` keeps the locks of `LOCK TABLES` (1100), `LOCK TABLES` opens no transaction under `autocommit = 0`, and savepoint names distinguish accents (1305), all unlike in MySQL.

**Cause.** In `TransactionCommands` only `BEGIN` releases table locks. An implicit transaction opens with the first statement that touches data.
Savepoint names are compared in lower case instead of by a collation.

**Fix.** `AND CHAIN` releases table locks, `LOCK TABLES` begins a transaction without autocommit, and savepoint names are compared by `utf8mb3_general_ci`.

**Test.** `TransactionComparisonTest`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
