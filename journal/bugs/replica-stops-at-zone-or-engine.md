# A MySQL replica stops at a named time zone (open)

**Found by** tests of replication with real servers.

**Symptom.** After `SET time_zone = 'Europe/Berlin'`, a `CREATE TABLE` stops a replica that has no time zone tables.

**Cause.** The logged statement has its session's zone, also if it does not depend on it.

**Open.** No fix was tried for this case. The stop names its cause and changes no data.

**Test.** `ReplicationKnownIssuesTest.replicaAppliesADefinitionThatDoesNotDependOnItsZoneOrEngine`, an expected failure.
