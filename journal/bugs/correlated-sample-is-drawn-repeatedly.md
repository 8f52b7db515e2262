# A correlated random sample was drawn for each probe

**Found by** an independent test of queries.

**Symptom.** A derived table with `WHERE event_id = event.id ORDER BY RAND() LIMIT 5` matched 3 to 9 rows.

**Cause.** Only uncorrelated volatile queries were materialized.

**Fix.** `CorrelatedRows` keeps the rows until the innermost block that they read moves to its next row: at each evaluation of that block's subquery, or at each row of a table that a `LATERAL` table reads.
Those tables come first in the join, which would otherwise repeat their rows. A query that reads a recursion's working table or an assigned variable is not kept.

**Rejected.** Keeping the rows for equal outer values: all tickets of one event would get the same sample.

**Tests.** `QueryComparisonTest.correlatedRandomSampleIsDrawnOnceForEachOuterRow`, `eachOuterRowHasOneSampleOfItsOwn`, and a case of `SpillTest`.

**Cost.** Such a table is read to its end even under `EXISTS`, and its join may not start with the most selective table. Not measured.
