# A sorted DELETE continues after a cascaded row, unlike MySQL (partly fixed)

**Found by** an independent test of [a fix of `DELETE` with `LIMIT`](delete-limit-counts-cascaded-rows.md). It is older than that fix.

**Symptom.** Row 2 references row 1 with `ON DELETE CASCADE`. `DELETE FROM t ORDER BY v LIMIT 3` deletes rows 1 to 3, but MySQL 8.4 keeps row 3.
Of 1,200 random deletions, 39 deleted a row that MySQL kept.

**Cause.** MySQL appears to end the statement, without an error, at the first sorted row that no longer exists. BlipDB skips that row.

**Fix.** With `LIMIT`, the statement ends at that row if every plan of MySQL sorts: a key of the order is in no index, and no equality can make it constant.
Of 1,200 other random deletions with `ORDER BY` and `LIMIT`, 295 deleted a row that MySQL kept before the fix, and 53 after it. Four deleted fewer, both times.

**Open.** With an indexed order, MySQL's cost estimates decide whether it sorts, and a wrong guess would leave rows that it deletes. Without `LIMIT` it also ends early, even
for `DELETE FROM t ORDER BY id`. That is not imitated: it leaves matching rows, which MariaDB and release 0.2.0 delete.

**Tests.** `sortedDeletionEndsAtACascadedRow` in `DifferentialTest` and, as an expected failure, `sortedDeletionWithoutALimitEndsAtACascadedRow`.

**Cost.** As in MySQL, such a statement can delete fewer rows than its limit while others still match.

## Closed

The imitation is removed. For five rows of which the second references the first, MySQL 8.4 deletes one with `ORDER BY v`, with or without `LIMIT 3` and an index on `v`,
but three with `ORDER BY id LIMIT 3` and all without `ORDER BY`. MariaDB 10.11 continued in all eight forms that were tried. A purge loop that stops when it deletes fewer rows
than its limit ended early under the imitation. `PlanDependentAnswerTest` asserts both answers of MySQL.
