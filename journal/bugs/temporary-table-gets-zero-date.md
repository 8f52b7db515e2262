# ALTER TABLE stored zero dates in a temporary table

**Found by** an independent test of the SQL layer.

**Symptom.** `ADD k DATE NOT NULL` and `ADD k DATE PRIMARY KEY` gave existing rows the zero date, where MySQL 8.4 gives 1292.

**Cause.** Only the statement for permanent tables had the check.

**Fix.** Both statements call `TableAlteration.rejectImplicitZeroDates`. No format changes.

**Test.** `WriteDifferentialTest.addedColumnOfATemporaryTableRefusesTheZeroDate`.

**Cost.** These statements now fail, as in MySQL. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
