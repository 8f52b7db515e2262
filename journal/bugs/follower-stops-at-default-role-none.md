# The follower stops at SET DEFAULT ROLE NONE

**Found by** an independent test of the migration from Galera.

**Symptom.** Replication stops with the message that the role `NONE` is not granted to the account.

**Cause.** MariaDB logs `NONE` as a quoted string, which the follower takes for the name of a role.

**Fix.** `TokenTranslator` removes the quotes. No role of MariaDB can have that name.

**Test.** `MariaDbFollowerTest.removalOfTheDefaultRoleIsFollowed`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
