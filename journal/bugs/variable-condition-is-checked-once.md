# A condition on a user variable was evaluated before its assignment

**Found by** an independent test of the fixes of queries.

**Symptom.** The usual query for a row's ancestors, `SELECT ..., (SELECT @r := parent_id ...) FROM (SELECT @r := 3) initial, category WHERE @r <> 0`, returned no rows.

**Cause.** A conjunct that reads no table is evaluated once, before the join.

**Fix.** Such a conjunct is evaluated for each joined row if it reads a variable that its block assigns, or any variable in a block with a volatile derived table.

**Rejected.** Treating every read of such a variable as volatile: `WHERE id = @r` would lose its index.

**Test.** `WriteDifferentialTest.conditionReadsTheCurrentValueOfAnAssignedVariable`.

**Cost.** If such a condition is false, the join still runs. Not measured.
