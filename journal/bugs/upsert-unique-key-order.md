# An upsert can choose another of two conflicting rows than InnoDB

Found by an independent test of the SQL layer. After `CREATE UNIQUE INDEX` on a `NOT NULL` column, an upsert that conflicts in that key and in an
older, nullable one updates the new key's row. MySQL 8.4 updates the older key's row.

**Cause:** keys are tried in the order of the table's definition. InnoDB appends a key that is added in place to its cached copy of the table.

**Why it is open:** MySQL's choice is not stable. The same statement on the same table updated the other row, the one that BlipDB chooses, after a
restart of the server, and also after an instant `ADD COLUMN`. Storing the order of creation would agree with MySQL only until then, and would
make two tables with equal definitions behave differently.

MySQL's choice also changes without any statement on the table. With `table_definition_cache = 400`, 600 other tables were created and `FLUSH TABLES` was run.
A minute later, the test's upsert updated BlipDB's row. `FLUSH TABLES` alone, `ANALYZE TABLE` and another `ADD KEY` did not change the choice; `OPTIMIZE TABLE` did.
The row therefore depends on InnoDB's dictionary cache, and no rule over the table's history can always equal it.

Cost: none, since nothing changed.

**Test:** `DifferentialTest.upsertTriesAnAddedUniqueKeyLast`, an expected failure.

## Closed

Not a defect of BlipDB: `PlanDependentAnswerTest.upsertTriesUniqueKeysInTheOrderOfTheDefinition` replaces the expected failure. It asserts that MySQL updates one row before `OPTIMIZE TABLE` and
the other after it, and that BlipDB always updates the latter.
