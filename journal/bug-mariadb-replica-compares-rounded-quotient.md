# A MariaDB replica compares a rounded quotient

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** In the `MARIADB` dialect, `ADD is_exact INT AS (id / 3 * 3 = id) STORED` is accepted. For the id 1, BlipDB stores 0, as MySQL does, and the replica 1.

**Cause.** MariaDB rounds a quotient to its scale before a comparison. `CommonSignatures.COMPARABLE` accepts a computed DECIMAL.

**Test.** `ReplicationKnownIssuesTest.storedComparisonOfAQuotientIsEqualOnAMariaDbReplica`.
