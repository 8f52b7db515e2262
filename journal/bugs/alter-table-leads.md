# Smaller differences in ALTER TABLE and DELETE

An independent test of the SQL layer saw the first three once each. The fourth was found by `AlterTableDifferentialTest`. Each was
reproduced against MySQL 8.4. No format changes, and speed was not measured.

| Symptom | Cause and fix | Test |
|---|---|---|
| `MODIFY` turned the BIT 49 into the TIME 1 s, the DOUBLE 19.99 into the BIT 19, and any TIME into the current YEAR. | A BIT was read as text, as functions do, also by `INSERT` and `UPDATE`. A temporal column now takes its number. A copy rounds for a BIT, and reads a TIME as a number for a YEAR. | `AlterTableTest.copyConvertsTheNumberOfAValue` |
| While a foreign key was being added, a session with `foreign_key_checks = 0` got 1452 or 1451. | The pending key ignored the setting. The validation of existing rows still sees such a session's rows if it has not passed them. | `PendingChangeTest.pendingForeignKeyDoesNotBindASessionWithoutChecks` |
| `DELETE ... LIMIT 2` reported one row if its cascade deleted the other, so a purge loop stopped early. | Rows are found before any is deleted. The statement now searches again for as many rows as its cascades took. | `WriteStatementTest.limitOfADeletionDoesNotCountCascadedRows` |
| After `ALTER INDEX ... INVISIBLE`, a foreign key's own index was not replaced by a declared one. | The change of visibility marked it as declared. | `AlterTableTest.invisibleIndexOfAForeignKeyIsStillReplacedByADeclaredOne` |

## Left as they are

- A first version searched again in every `DELETE` with `LIMIT`. A subquery on the same table would then see the deletions and select rows
  that it had not selected before, so a statement with a subquery searches once.
- `REPLACE` and upserts get 1062 from a unique key that is still being added. Deleting or updating the other row could not be undone if the
  change failed.
- An upsert that conflicts in two unique keys can choose another row than InnoDB, which tries keys in the order of their creation until the
  table is rebuilt. Ordering by keyspace id would imitate that, but the collation migration renumbers keyspaces, and the choice would change
  silently for existing tables.

## The comparison with MySQL

`AlterTableDifferentialTest` alters filled tables with up to three shuffled groups of clauses, which reuse names on purpose. After each
statement that succeeds it compares rows, columns, key parts, constraints, lookups through each index and three writes. It does not compare
which error a statement gets, and does not send one that MySQL refuses for a limit of its own algorithms.

Besides the index above, it found that a functional index on a generated column was refused. Of 24 fresh seeds of its final form, 20 passed. Three
differed only in whether a change to a functional index's column is refused. In one, MySQL had columns that only a statement which it had refused can have
added, so BlipDB never got that statement. Other seeds than those of CI therefore need reading when they fail.
