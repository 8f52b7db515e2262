# The follower stopped at a partly failed DROP TABLE

**Found by** a lead from an independent test. **Open** for views and accounts.

**Symptom and cause.** For `DROP TABLE a, missing`, MariaDB drops `a` and logs both names without an error code. Here that statement fails as a whole.

**Fix.** `TokenTranslator` adds `IF EXISTS` to a `DROP TABLE` or `DROP SEQUENCE` of several names. `DROP VIEW` and `DROP USER` are logged with their error, and still stop replication with its number.

**Test.** `MariaDbFollowerTest.partlyFailedDropIsFollowed`; for the open cases, `partlyFailedDropOfUsersOrViewsIsFollowed`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](cost-of-fixes.md).
