# The follower stops at account statements of MariaDB

**Found by** an independent test of the follower. **Open**; no fix was tried.

**Symptom.** Replication stops with an error at each statement of the README's row.

**Cause.** BlipDB lacks these clauses, privileges and the role `PUBLIC`, and `TokenTranslator` has no translation for them.

**Test.** `MariaDbFollowerTest.accountStatementIsFollowed`.
