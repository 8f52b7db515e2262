# ALTER TABLE converted some rows otherwise than MySQL

Found by independent tests of the SQL layer, and reproduced against MySQL 8.4. No format changes, and speed was not measured.

| Symptom | Cause and fix | Test |
|---|---|---|
| `MODIFY` turned the JSON values `true` and `"7"` into numbers, and 2.5 into the integer 2. | The copy used the rules of `CAST`. Like MySQL, it now parses the document's text for an integer, YEAR, FLOAT or DOUBLE. | `WriteDifferentialTest.copyConvertsJsonToANumber` |
| `ADD n INT, ADD PRIMARY KEY (n)` on a temporary table was 1138. | Only permanent tables gave such a column its implicit default. | `WriteDifferentialTest.addedKeyColumnOfATemporaryTableGetsItsImplicitDefault` |
| After a change of `ZEROFILL`, a stored `CONCAT('x', n)` differed from a MySQL replica's. | MySQL changes the width in place and keeps the old text. With the binary log on, and on a follower, the statement is now refused. | `ReplicaEqualityTest` |
| `MODIFY n BIGINT, ADD PRIMARY KEY (n)` over a NULL was 1138, and 1265 in MySQL. | MySQL gives 1265 whenever it copies the table, which `MySqlCopies` now decides. A copy that only `ALGORITHM=COPY` causes is still 1138: the stored `SchemaChange` does not record that clause. | `AlterTableComparisonTest.nullInANotNullColumnGivesTheErrorOfMySql` |

## Not defects

- Without replication, that stored text is computed again. Keeping it was tried and undone: MySQL does compute it whenever it copies the table, as for
  `BIGINT` or a new primary key, so results that had been right became stale.
- A new virtual column whose values do not fit is refused, because virtual columns are stored here. MySQL checks them only when they are read.
- A table without a primary key is numbered in the order of insertion. InnoDB uses its first `NOT NULL` unique key.

MySQL itself gives BlipDB's first two results under `ALGORITHM=COPY`, and its numbering changes with the nullability of that key. `AlterTableComparisonTest` asserts both of MySQL's answers, and BlipDB's.
