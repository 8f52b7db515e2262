# A dump changes CR LF to LF in the label of a view's column

**Found by** an independent test of the fixes for dumps, transactions and replicas. Still open.

**Symptom.** Loading a dump removes the CR from the label of a view's column that has no alias and is like `CONCAT(shop.seat.id, '\r\n')`. Its values stay right.

**Cause.** The label has the raw characters, where MySQL's has their escapes. [Removing the database](dumped-view-names-source-database.md) makes it an alias, which the `mysql` client converts.

**Test.** `SessionKnownIssuesTest.copiedViewKeepsALabelWithALineBreak`, which is expected to fail.

## Closed

A generated alias with a CR is now written as a string, whose escapes the dump keeps. Keeping the escapes in the label itself, as MySQL does, would have helped neither the stored views of
earlier releases nor a label with a raw CR. The test is now in `DumpComparisonTest`.
