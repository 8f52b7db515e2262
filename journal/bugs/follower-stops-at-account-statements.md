# The follower stops at account statements of MariaDB

**Found by** an independent test of the follower.

**Symptom.** Replication stops with an error at statements such as `CREATE OR REPLACE USER`.

**Cause.** BlipDB lacks these clauses, privileges and the role `PUBLIC`, and `TokenTranslator` has no translation for them.

**Fix.** A follower executes `CREATE OR REPLACE USER` and `ROLE`, `WITH ADMIN`, `REVOKE ADMIN OPTION`, and `IDENTIFIED VIA` without a password. As on the source, the creator of a role becomes its administrator.

**Cost.** None.

Password expiry is followed too.

**Open** for MariaDB's own privileges and `PUBLIC`. Skipping them would give accounts other rights than on the source.

**Tests.** `MariaDbFollowerTest.accountStatementIsFollowed`; for the open part, `privilegeOfMariaDbIsFollowed`.
