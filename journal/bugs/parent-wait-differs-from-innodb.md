# The wait for a locked parent fails where InnoDB does not

**Found by** an independent test of [the fix for parent locks](child-insert-ignores-parent-lock.md), which caused it.

**Symptom.** A transaction inserts a child of parent 1. Another locks parents 1 and 2, and then waits for that child. The first inserts a child of parent 2, and gets 1213; in MySQL 8.4 both commit.
An insert whose parent is missing also waits for a lock on that absent key, where MySQL gives 1452 at once.

**Cause.** The first insert keeps no lock on parent 1, behind which InnoDB stops the reader. A lock on an absent key looks like one on a row.

**Fix.** The insert keeps a [reference lock](child-insert-ignores-parent-lock.md) on its parent. For a missing parent it waits only for an insert lock.

**Test.** `childOfASecondParentPassesTheReaderOfTheFirst` and `missingParentFailsDespiteAGapLock` of `WriteSourceTest` failed before.

**Cost.** That of the reference lock.
