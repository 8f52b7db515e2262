# A dumped view with a common table expression keeps its database

**Found by** the developers of related fixes, and reproduced by an independent test.

**Symptom.** If a view reads `shop.seat` after a common table expression named `seat`, its dump still reads `shop` when it is loaded under another name.

**Cause.** `QueryRewriter.removeDatabaseQualifiers` keeps all qualifiers, because the unqualified name could mean the expression.
MySQL omits an unused expression from the dump. If the view reads both, its copy is wrong too: it reads only the expression.

**Fix.** The dump renames the common table expression, and its references keep the old name as an alias.

**Test.** `DumpComparisonTest.copiedViewReadsTheCopiedTables` and `dumpedViewReadsBothATableAndTheCommonTableOfItsName`.

**Cost.** If one `FROM` has both under one alias, and only the database tells two columns apart, loading the dump gives 1052.
