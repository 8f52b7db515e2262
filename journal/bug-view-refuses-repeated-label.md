# A view cannot select one expression twice

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** `CREATE VIEW report AS SELECT id + 1, id + 1 FROM seat` gets error 1060. MySQL and MariaDB accept it, so it stops a follower.

**Cause.** `CreateViewStatement` generates a name for an invalid label, but not for a repeated one.

**Test.** `SqlKnownIssuesTest.viewGetsDistinctNamesForRepeatedLabels`.
