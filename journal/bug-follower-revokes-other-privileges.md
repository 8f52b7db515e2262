# The follower revokes other privileges than MariaDB

**Found by** an independent test of the migration from Galera. **Open**; no fix was tried.

**Symptom.** After `REVOKE ALL PRIVILEGES, GRANT OPTION`, an account gets 1142 on the source and still reads through its role on the follower. After `REVOKE ALL ON *.*`, an account with a database grant gets 1142 only on the follower. Replication shows no error.

**Cause.** `TokenTranslator` translates only `CURRENT_USER` in account statements, so `REVOKE ALL` has BlipDB's own scope instead of MariaDB's.

**Test.** `FollowerKnownIssuesTest.revocationOfAllPrivilegesIncludesRoles` and `revocationOfGlobalPrivilegesKeepsDatabaseGrants`.
