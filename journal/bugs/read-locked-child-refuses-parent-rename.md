# A READ lock on a child refuses a rename of its parent (open)

**Found by** the author of [the fix for writes](read-locked-child-refuses-parent-write.md). An independent comparison with MySQL 8.4 confirmed it.

**Symptom.** After `LOCK TABLES parent WRITE, child READ`, a rename of the parent or its referenced column gets 1099. MySQL executes both.

**Cause.** The rename rewrites the child's definition, which is checked like a direct write of the child.

**Open.** No fix was tried. The check would have to skip definitions that change only through a foreign key.

**Test.** `DefinitionKnownIssuesTest.parentIsRenamedWhileItsChildIsLockedForReading`, an expected failure.
