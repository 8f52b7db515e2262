# The wait for a locked parent fails where InnoDB does not (open)

**Found by** an independent test of [the fix for parent locks](bug-child-insert-ignores-parent-lock.md), which caused it.

**Symptom.** A transaction inserts a child of parent 1. Another locks parents 1 and 2, and then waits for that child. The first inserts a child of parent 2, and gets 1213; in MySQL 8.4 both commit.
An insert whose parent is missing also waits for a lock on that absent key, where MySQL gives 1452 at once.

**Cause.** The first insert keeps no lock on parent 1, behind which InnoDB stops the reader. A lock on an absent key looks like one on a row.

**Open.** No repair was tried. The fix stays, since without it a cascade deletes confirmed rows.

**Test.** Two expected failures in `WriteSourceTest`.
