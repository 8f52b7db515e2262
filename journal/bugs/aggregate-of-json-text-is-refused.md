# An aggregate of a migrated JSON column is refused

**Found by** an independent test of the follower's fixes.

**Symptom.** `SELECT MAX(IFNULL(details, note))` got 1140, or 1055 with `GROUP BY`.

**Cause.** `JsonTextOperands` bound `note` again, outside the aggregate, to learn its type.

**Fix.** Within an aggregate, it recognizes the functions that return documents by name, and binds nothing.

**Cost.** There, a conditional that also has a column of MySQL's `JSON` type, or a cast to it, nests as a string.

**Test.** `MariaDbFollowerTest.aggregateOfJsonOrOtherTextIsAccepted`.
