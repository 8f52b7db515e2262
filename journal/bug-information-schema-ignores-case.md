# TABLE_TYPE is compared without regard to case

**Found by** an independent test of clients. **Open**; no fix was tried.

**Symptom.** `table_type = 'base table'` matches here, and not in MySQL 8.4. `table_name`, `column_name` and `data_type` agree; other columns were not compared.

**Cause.** Not traced.

**Test.** `SqlKnownIssuesTest.tableTypeIsComparedCaseSensitively`.
