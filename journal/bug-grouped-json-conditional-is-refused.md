# Grouping by a conditional of a migrated JSON column is refused

**Found by** an independent test of the fixes of queries and of the follower. **Open.** No fix was tried.

**Symptom.** `SELECT IFNULL(details, note) AS label FROM sale GROUP BY label` gets 1055. MariaDB accepts it.

**Cause.** Since the fix for [migrated JSON columns](bug-migrated-json-nests-as-string.md), `JsonTextOperands` binds `note` again, outside the grouping expression, to learn its type.
That fix stays, because the earlier bug gave wrong values without an error.

**Test.** `MariaDbFollowerTest.groupingByJsonOrOtherTextIsAccepted`.
