# CREATE TABLE ... SELECT was not atomic

Found by an independent test of transactions. Other sessions saw the new table empty, and it stayed so if its node failed. A failed
`CREATE OR REPLACE TABLE ... SELECT` had already dropped the old table.

## Cause

One transaction created the table, and a second inserted the rows.

## Fix

1. A first transaction checks the whole edit, but commits only the ids of the table's keyspaces and its `AUTO_INCREMENT` start.
2. A second, at `READ COMMITTED`, inserts into the unpublished table. Its next statement takes a new snapshot, locks the catalog's id sequence and
   publishes the table. If the name has been taken, or a parent table has changed, it starts over.

The binary log still has the definition and then the rows, as two transactions of one commit. A member of an earlier release would log only the
definition, so the old steps remain before cluster version 4.

Rejected: one statement for both, which would block all other DDL while the query runs, or lose to any. A hidden table that is renamed would
remain after a crash, and its name would reach the consumers of the binary log.

## Tests

`CreateTableSelectTest`, and `ReplicaEqualityTest` for the log. The test of a failed copy into which another session has written moved from
`LongStatementTest` to `UpgradeGuardTest`, because only the old steps permit that write.

## Cost

Other DDL waits while the rows commit. Ten clients on three nodes ran such statements, DDL and writes for 30 s with the log on, five times with
150,000 rows. No reader saw an incomplete table, and the longest plain DDL statement took 1.8 s (one run, four shared cores). A failure can leave two
small counter records. The catalog's record of a logged statement has a new optional field.

The statement stayed two transactions below cluster version 4. That path was deleted with [one version at a time](../one-version-at-a-time.md), which closed
`create_table_select_is_not_atomic_during_upgrade`; see `TableCreationLockTest.tableIsInvisibleUntilItsRowsAreSelected`.
