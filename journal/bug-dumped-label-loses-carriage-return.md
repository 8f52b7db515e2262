# A dump changes CR LF to LF in the label of a view's column

**Found by** an independent test of the fixes for dumps, transactions and replicas. Still open.

**Symptom.** Loading a dump removes the CR from the label of a view's column that has no alias and is like `CONCAT(shop.seat.id, '\r\n')`. Its values stay right.

**Cause.** The label has the raw characters, where MySQL's has their escapes. [Removing the database](bug-dumped-view-names-source-database.md) makes it an alias, which the `mysql` client converts.

**Test.** `SessionKnownIssuesTest.copiedViewKeepsALabelWithALineBreak`, which is expected to fail.
