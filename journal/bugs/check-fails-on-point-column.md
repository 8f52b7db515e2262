# The check cannot read a POINT column

**Found by** an independent test (`check_fails_on_point_column`).

**Symptom.** `migrate check` reported the table's rows as unchecked, with error 4079.

**Cause.** It had its own list of binary types, which lacked `POINT`.

**Fix.** The check reads and inserts rows with the code of the copy.

**Tests.** `MigrationExactnessTest.checkReadsEveryTypeAndNamesWhatWouldDiffer`.
