# A dumped view kept the database in its locking clause

**Found by** an independent test of the fixes for dumps, transactions and replicas.

**Symptom.** The dump of a view with `FOR UPDATE OF shop.seat` failed with 3568 under another name.

**Cause.** [An earlier fix](dumped-view-names-source-database.md) removed the database everywhere but there.

**Fix.** The parser also tracks the names of a locking clause.

**Test.** `DumpComparisonTest.copiedViewReadsTheCopiedTables`.

**Cost.** None.
