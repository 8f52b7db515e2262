# ADDTIME keeps the date of a text parameter

**Found by** an independent test of the fixes of queries and of the follower. **Open.** No fix was tried.

**Symptom.** For the text `'2026-01-02 03:04:05'` and one hour, `ADDTIME(?, time)` gives `2026-01-02 04:04:05`, and MySQL `04:04:05.000000`.
As the amount of another `ADDTIME` it gives NULL. Release 0.2.0 has the bug.

**Cause.** MySQL converts that parameter to TIME. [The fix for nested calls](bug-nested-addtime-of-parameter-is-null.md) covers only parameters of a temporal type.

**Test.** `SqlKnownIssuesTest.textParameterOfAddtimeIsATime`.
