# `CREATE TABLE ... LIKE` of a sequence gives the follower an empty table

**Found by** an independent test of the migration from Galera.

**Symptom.** MariaDB created a sequence, and the follower a table without a row. It stopped only at the first refill, or `NEXTVAL` failed after the switch.

**Cause.** A sequence is a table with one row here, and `LIKE` copies no rows.

**Fix.** `DefinitionCheck` stops replication at the statement, and names `CREATE SEQUENCE` as the repair.

**Test.** `DefinitionTransferTest`, scenario "a table like a sequence".
