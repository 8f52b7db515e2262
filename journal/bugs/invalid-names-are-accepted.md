# A repeated locked table and an empty database name were accepted

**Found by** an independent comparison with MySQL 8.4.

**Symptom.** `FOR UPDATE OF seat, seat` succeeded, where MySQL gives 3569. A database name that is empty or ends with a space counted as a missing database, where MySQL gives 1102.

**Cause.** `TableBinder` looked for a table only in two different clauses. Only `CREATE DATABASE` checked its name.

**Fix.** Each table can be named once in all clauses. The parser checks the database of a qualified name, `DROP`, `ALTER`, `SHOW` and `GRANT`. `USE` still gives 1049.

**Test.** `NameResolutionComparisonTest.invalidOrRepeatedNameIsRefused`.

**Cost.** These statements now fail, as in MySQL. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
