# A restarted SET GLOBAL assigned twice

**Found by** reading the fix for [restarted statements](found-rows-overwritten-by-restart.md).

**Symptom.** `SET GLOBAL x = @@global.x + (SELECT ... FOR UPDATE)` stored 106 instead of 105.

**Cause.** The variable changed before the statement's locks were confirmed, and the restart read the new value.

**Fix.** `SetPlanner` confirms the statement, and disables its repetition, before it assigns a global variable.

**Tests.** `QueryComparisonTest.restartedStatementAssignsAGlobalVariableOnce`.

**Cost.** None expected.
