# SQL_CALC_FOUND_ROWS counted only up to sql_select_limit

**Found by** an independent test of queries.

**Symptom.** `FOUND_ROWS()` was 20 instead of 1,000. The option was also ignored by `INSERT ... SELECT`, and `SELECT ... INTO` did not set `FOUND_ROWS()` at all.

**Cause.** Only a client's `SELECT` with a `LIMIT` was planned with `CountingSlice`.

**Fix.** `QueryPlanner.planWithFoundRows` plans all three statements.

**Tests.** `QueryComparisonTest.foundRowsCountsBeyondTheSelectLimit`, `queryWithoutAResultSetSetsFoundRows`.

**Cost.** Such a query reads all its rows, as the option asks.
