# A TIMESTAMP of the repeated hour does not equal its own text

**Found by** an independent test of [the fix for that hour](timestamp-shifts-in-repeated-hour.md).

**Symptom.** At `Europe/Berlin`, a row that got `CURRENT_TIMESTAMP` in the second 02:11 of 2024-10-27 displays `02:11:00`. From the end of that hour on,
`WHERE id = 2 AND at = '2024-10-27 02:11:00'` misses it, so an optimistic `UPDATE` never succeeds. During that hour, the same holds for the rows of the first
occurrence. MySQL 8.4 finds both if the column has no index.

**Cause.** A comparison converted the local time to one instant, where MySQL converts the column to a local time. Before that fix only rows from a session in another
zone were missed, because a session in the named zone could not store the second occurrence.

**Fix.** A constant whose local time occurs twice becomes a `RepeatedTime`, and each row is compared with the occurrence on its own side of the transition.
Index ranges, `IN` lists and hashed subqueries follow that rule. Text with an offset stays one instant. So does a temporal expression over `NOW()` or a variable
while the statement runs in those two hours, or `expires_at <= NOW()` would hold an hour early.

**Tests.** `RepeatedHourTest.constantIsComparedWithTheDisplayedTime` and `preparedStatementMatchesBothOccurrencesAfterTheTimeZoneChanges`.

**Cost.** In a zone with offset transitions, `at = ?` is planned like a list of values, so an index on `(at, id)` no longer saves the sort of `ORDER BY id`.
Plans in UTC and at fixed offsets are unchanged. Speed was not measured.
