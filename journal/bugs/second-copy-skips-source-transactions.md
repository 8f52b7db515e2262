# A second copy makes the follower skip transactions

**Found by** an independent test (`second_copy_skips_source_transactions`).

**Symptom.** After `migrate copy` of one database and later of another, the follower ran without an error, and the first database lacked what was written between the two.

**Cause.** Each copy overwrote the follower's only position with that of its own snapshot.

**Fix.** `FollowerHandover` refuses a copy if the cluster has a source and another of that source's databases, unless the positions are equal. It checks again before it sets the position, for copies that overlap. Without a source the copy succeeds, but prints no position to follow from.

**Tests.** `MigrationExactnessTest.copyIsRefusedIfTheFollowerWouldSkipTransactions`.
