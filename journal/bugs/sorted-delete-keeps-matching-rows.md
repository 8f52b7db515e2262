# A DELETE with a constant sort key keeps matching rows

**Found by** an independent test of [the fix of sorted deletions](sorted-delete-passes-cascaded-row.md), which caused it.

**Symptom.** In a table that cascades to itself, `DELETE ... WHERE v BETWEEN 1 AND 1 ORDER BY v, id LIMIT 100` ended at a cascaded row, and kept rows that MySQL 8.4 deletes. So did `v IN (SELECT 1)`.

**Cause.** MySQL simplifies those conditions to an equality, and then does not sort. `DeletePlanner.testsEquality` missed them.

**Fix.** It counts every `BETWEEN`, `IN` subquery, `ANY` and `ALL` as a possible equality.

**Test.** `DifferentialTest.deletionWithAConstantSortKeyPassesACascadedRow`.

**Cost.** If such a condition is no equality, the earlier bug shows again. Other sorted deletions with `LIMIT` still end early as in MySQL, which MariaDB does not do.
