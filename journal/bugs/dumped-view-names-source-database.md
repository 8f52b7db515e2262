# A view that was loaded under another name used the original database

**Found by** an independent test of the operator's tools.

**Symptom.** After `mysqldump shop | mysql staging`, a `DELETE` through a view of `shop.seat` in `staging` deleted from `shop`.

**Cause.** `SHOW CREATE VIEW` kept the qualifiers as written. MySQL omits them if the view and all its tables are in the default database.

**Fix.** `QueryRewriter.removeDatabaseQualifiers` does the same, also for existing views, and keeps the labels. A view keeps its qualifiers
if an earlier or recursive common table expression has the name of a qualified table, because its meaning could change.

**Test.** `DumpComparisonTest.copiedViewReadsTheCopiedTables`.

**Cost.** `SHOW CREATE VIEW` parses the query.
