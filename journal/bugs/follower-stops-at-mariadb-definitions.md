# The follower stops at valid definitions of MariaDB

**Found by** an independent test of replication. **Open** only for the copy of an Aria table.

**Symptom.** Replication stops with an error at `MODIFY` of a JSON column with `PARTITION BY`, `RENAME COLUMN` under a check, `SET DEFAULT` for a `TEXT`, `DATETIME(6) DEFAULT CURRENT_TIMESTAMP`, and a foreign key of a copy of an Aria table.

**Cause.** A generated `DROP CONSTRAINT` for the JSON column follows `PARTITION BY`, which is a syntax error. Renaming a checked column, a literal `SET DEFAULT` for a `TEXT`, and a default of another precision are refused as in MySQL. A copy of an Aria table [is taken for one without foreign keys](follower-assumes-innodb.md).

**Fix.** `ImpliedActions` puts its actions first, recreates the checks of a renamed column, and makes an expression of the `TEXT` default. `DefinitionTranslator` spells out the precision. No fix was tried for the Aria case, where the stop is the safe side.

**Tests.** `MariaDbFollowerTest.definitionIsFollowed`; for the open case, `ReplicationKnownIssuesTest.definitionOfMariaDbIsFollowed`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
