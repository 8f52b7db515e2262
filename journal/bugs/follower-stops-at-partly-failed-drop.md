# The follower stopped at a partly failed DROP TABLE

**Found by** a lead from an independent test. **Open** for `RENAME USER`, which has no `IF EXISTS`.

**Symptom and cause.** For `DROP TABLE a, missing`, MariaDB drops `a` and logs both names without an error code. Here that statement fails as a whole.

**Fix.** `TokenTranslator` adds `IF EXISTS` to a `DROP TABLE` or `DROP SEQUENCE` of several names. `DROP VIEW`, and `CREATE`, `ALTER` and `DROP` of accounts, are logged with their error. If that is the one for an existing or missing name, `SourceDefinition` adds the condition.

**Test.** `MariaDbFollowerTest.partlyFailedDropIsFollowed` and `statementThatFailedForSomeNamesIsFollowed`; for the open case, `partlyFailedRenameOfUsersIsFollowed`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
