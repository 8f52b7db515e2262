# The follower revokes other privileges than MariaDB

**Found by** an independent test of the migration from Galera.

**Symptom.** After `REVOKE ALL PRIVILEGES, GRANT OPTION`, an account gets 1142 on the source and still reads through its role on the follower. After `REVOKE ALL ON *.*`, an account with a database grant gets 1142 only on the follower. Replication shows no error.

**Cause.** `TokenTranslator` translates only `CURRENT_USER` in account statements, so `REVOKE ALL` has BlipDB's own scope instead of MariaDB's.

**Fix.** The applier's session knows that its source is MariaDB, and `GrantStatements` then uses MariaDB's scopes. It also ignores a privilege that the grant lacks, as MariaDB does. A translation of the text would need two statements, which would not be atomic.

**Test.** `MariaDbFollowerTest.revocationOfAllPrivilegesIncludesRoles` and `revocationOfGlobalPrivilegesKeepsDatabaseGrants`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
