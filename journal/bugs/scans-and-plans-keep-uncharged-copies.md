# Scans, triggers and plans kept uncharged copies of a large value

**Found by** a run of 44 statements that each copy one large value 300 times, in a heap of 700 MiB, after the fix of `wide_row_exhausts_heap`.

**Symptom.** The heap was exhausted by 300 subqueries that each read one row of 5 MB, by a trigger that assigned one value to 300 columns,
and by 300 uses of a view or common table expression with a literal of 2 MB.

**Cause.** A statement was charged only for its largest stored row, but each scan keeps its last one. A trigger's assignments bypass `ColumnWriter`.
The estimate of a plan counts a small share of what planning allocates, which is wrong for a long literal. Reading the code showed two more:
a decoded document can be 36 times its stored size, and each range of a scan has its own copy of a long bound.

**Fix.** Each scan charges its decoded row and its ranges. A row is charged again after its `BEFORE` triggers. A plan is charged for the text of each view that it expands, and for each converted literal.

**Test.** `StatementCostTest.copiesOfALargeValueAreCharged`, `decodedDocumentsAreCharged` and `copiesOfALongLiteralInAPlanAreCharged`.

**Cost.** None for rows below 2 KiB. A document needs 96 bytes of query memory for each of its values while it is read.
