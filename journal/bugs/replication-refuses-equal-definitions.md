# Replication refuses expressions that give equal values

**Found by** an independent test of [the fix for stored columns](mariadb-computes-stored-column-differently.md), which caused it.

**Symptom.** `IFNULL(ends_on, '9999-12-31')` or `LPAD(id, 5, 0)` in a new stored column stopped a follower of MariaDB. Release 0.2.0 applied both.

**Cause.** `CommonSignatures` accepted no conditional or string function that mixes types.

**Fix.** They accept all values that both servers convert to the same text, and more functions are listed. A follower also evaluates an expression over a nullable column that the same statement adds.
Of 11,000 random expressions, 5,270 were accepted by both servers. Two differed, both by `FIELD`, which stays unlisted.

**Cost.** None.

**Open** for the rest of the README's row. A division depends on `div_precision_increment`, which the source does not log.

**Tests.** `MariaDbFollowerTest.storedColumnThatMixesTypesIsFollowed`; for the open part, `ReplicationKnownIssuesTest`.
