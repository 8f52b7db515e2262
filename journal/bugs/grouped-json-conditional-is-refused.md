# Grouping by a conditional of a migrated JSON column is refused

**Found by** an independent test of the fixes of queries and of the follower.

**Symptom.** `SELECT IFNULL(details, note) AS label FROM sale GROUP BY label` gets 1055. MariaDB accepts it.

**Cause.** Since the fix for [migrated JSON columns](migrated-json-nests-as-string.md), `JsonTextOperands` bound `note` again, outside the grouping expression, to learn its type.

**Fix.** Nothing is bound again. The scope tells the type of a column or subquery, and the syntax that of a call or cast.

**Cost.** None.

**Tests.** `MariaDbFollowerTest.groupingByJsonOrOtherTextIsAccepted` and `conditionalOfJsonTextAndADocumentIsNestedAsADocument`.
