# Copies of one large value exhausted the heap

**Found by** an independent test, `wide_row_exhausts_heap`.

**Symptom.** An `UPDATE` that assigned one value of 5 MB to 300 columns ended the node, and so did a `JSON_TABLE` with 300 columns.

**Cause.** A value was charged once, when it was read. Each column then converted or encoded its own copy. The strict context of `JSON_TABLE` and `JSON_VALUE` dropped all charges.

**Fix.** A written row, a projection, a sort key and a hash key charge their large elements as they collect them. The strict context charges its statement.

**Test.** `StatementCostTest.copiesOfALargeValueAreCharged`.

**Cost.** Writing a row with several large values needs query memory for all but the largest, as reading it does.
