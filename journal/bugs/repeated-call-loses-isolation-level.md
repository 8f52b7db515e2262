# A repeated call lost the level of its SET TRANSACTION

**Found by** an independent test (`repeated_call_loses_isolation_level`). A `SERIALIZABLE` withdrawal overwrote a deposit.

**Cause.** The failed segment was rolled back like a statement that the client is told about, which uses up the characteristics of the next transaction.

**Fix.** It is rolled back like an autocommit statement before its retry.

**Test.** `repetitionKeepsTheCharacteristicsOfTheTransaction` in `CallRepetitionTest`.
