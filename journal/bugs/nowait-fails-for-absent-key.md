# NOWAIT failed for a range with a locked absent key

**Found by** the fix that [caused it](nowait-misses-uncommitted-row.md).

**Symptom.** `FOR UPDATE NOWAIT` got 3572 for a range in which another transaction had locked only an absent key. MySQL succeeds.

**Cause.** The lock table could not tell that lock from an insert.

**Fix.** A denied range fails only for an [insert lock](read-committed-lock-misses-open-insert.md) or a locked key that exists. Otherwise its parts between the absent keys are locked.
Two locks on the same absent key still exclude each other, as documented.

**Test.** `UncommittedInsertTest.nowaitLocksARangeWithALockedAbsentKey`.

**Cost.** A second request in that case.
