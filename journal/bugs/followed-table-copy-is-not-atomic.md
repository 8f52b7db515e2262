# A followed `CREATE TABLE ... SELECT` is visible without its rows

**Found by** an independent test (`followed_table_copy_is_not_atomic`).

**Cause.** The applier committed the definition, and then the rows with the position.

**Fix.** It uses `CreateTableAsSelect`, with the row events in place of the query, so the table, its rows and the position commit together.

**Test.** `SourceDialectTest.tableOfAQueryDoesNotExistWithoutItsRows` stops replication at a row, and finds no table.
