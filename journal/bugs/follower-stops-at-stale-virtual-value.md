# A follower stops at a stale virtual value

**Found by** an independent test of the [comparison of virtual columns](followed-virtual-column-differs.md). Partly fixed.

**Symptom.** A `BEFORE UPDATE` trigger on MariaDB changes the operand of a virtual column, in a multi-table `UPDATE` that reads another table first. The follower stops, although its value equals the one that the source returns.
Adding the column again as `STORED`, as the error suggests, then stores 2 where the source returns 202. A writer with `PAD_CHAR_TO_FULL_LENGTH` also stops the follower, at a virtual `CONCAT` of a `CHAR` column. Release 0.2.0 followed the trigger's rows.

**Cause.** MariaDB logs the virtual value from before the trigger, or from the writer's `sql_mode`, and `RowEventTarget` trusted it.

**Fix.** A column is not compared if `CommonSignatures` lists all its operations, it has no division, and its result needs no rounding.

**Cost.** A wrong entry in that list is no longer noticed at a row.

**Open** for other expressions, because a stale value cannot be told from a different result.

**Test.** `MariaDbFollowerTest.joinedUpdateWhoseTriggerChangesTheOperandOfAVirtualColumnIsFollowed`; for the open part, `joinedUpdateWhoseTriggerChangesTheOperandOfAnUnlistedFunctionIsFollowed`, which is expected to fail.
