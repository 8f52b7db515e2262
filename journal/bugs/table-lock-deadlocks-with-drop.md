# A table lock deadlocked with DROP TABLE

Found by an independent test of DDL. `FLUSH TABLES WITH READ LOCK` beside `DROP TABLE` stopped all DDL for 50 s, until one got 1205.

## Cause

A table lock holds the keyspaces of its tables in one transaction, and then waits for the catalog's id sequence in another. `DROP TABLE` locks
them in the opposite order. Deadlock detection takes the two transactions for independent owners.

## Fix

The second wait has the timeout of the first, 1 s, after which the attempt releases its locks and is repeated. The deadlock therefore costs 1 s.
Locking the id sequence first would block all DDL while a table lock waits for open transactions.

## Test

`TableLockDeadlockTest`.
