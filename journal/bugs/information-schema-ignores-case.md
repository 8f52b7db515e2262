# TABLE_TYPE is compared without regard to case

**Found by** an independent test of clients.

**Symptom.** `table_type = 'base table'` matches here, and not in MySQL 8.4.

**Cause.** Only names of databases and tables, and all TEXT columns, had a binary collation.

**Fix.** Each column declares its case sensitivity, which is that of MySQL 8.4's column. That also made `TABLE_COMMENT` and the names in the privilege tables case-insensitive.

**Test.** `QueryComparisonTest.tableTypeIsComparedCaseSensitively`.

**Cost.** A query that spells such a value in another case no longer matches.
