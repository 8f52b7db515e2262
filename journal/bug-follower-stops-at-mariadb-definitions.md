# The follower stops at valid definitions of MariaDB

**Found by** an independent test of replication. **Open**; no fix was tried.

**Symptom.** Replication stops with an error at each statement of the README's row.

**Cause.** A generated `DROP CONSTRAINT` for the JSON column follows `PARTITION BY`, which is a syntax error. Renaming a checked column, a literal `SET DEFAULT` for a `TEXT`, and a default of another precision are refused as in MySQL. A copy of an Aria table [is taken for one without foreign keys](bug-follower-assumes-innodb.md).

**Test.** `ReplicationKnownIssuesTest.definitionOfMariaDbIsFollowed`.
