# REPLACE through a view deleted rows that the view hides

**Found by** an independent test of access control.

**Symptom.** An account with privileges only on a per-tenant view ran `REPLACE` or `LOAD DATA ... REPLACE` with a key of another tenant's row, and deleted that row.

**Cause.** The view's condition was applied to the new row, and only `WITH CHECK OPTION`. Nothing applied it to the conflicting row.

**Fix.** `RowRules.checkReplaceable` evaluates the condition on each row before REPLACE deletes or overwrites it, and gives 3059 for false or NULL.
MySQL 8.4 does the same, with or without `WITH CHECK OPTION`. The row is locked and fully read at that point, so it cannot leave the view before the commit.

**Elsewhere.** `ON DUPLICATE KEY UPDATE` on a view is refused. `UPDATE` and `DELETE` read through the condition.

**Test.** `ViewWriteAccessTest.replaceDoesNotDeleteAHiddenRow`.

**Cost.** One evaluation for each replaced row of a view; not measured.
