# A sorted DELETE continues after a cascaded row, unlike MySQL (open)

**Found by** an independent test of [a fix of `DELETE` with `LIMIT`](bug-delete-limit-counts-cascaded-rows.md). It is older than that fix.

**Symptom.** Row 2 references row 1 with `ON DELETE CASCADE`. `DELETE FROM t ORDER BY v LIMIT 3` deletes rows 1 to 3, but MySQL 8.4 keeps row 3.
Of 1,200 random deletions, 39 deleted a row that MySQL kept.

**Cause.** MySQL appears to end the statement, without an error, at the first sorted row that no longer exists. BlipDB skips that row.

**Open.** No fix was tried. MySQL's answer depends on whether its plan sorts.

**Test.** `DifferentialTest.sortedDeletionEndsAtACascadedRow`, an expected failure.
