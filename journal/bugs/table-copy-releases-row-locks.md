# A table copy released the row locks of open transactions

**Found by** an independent test of the core, as a repeated charge in its history check.

**Symptom.** After `ALTER TABLE ... MODIFY price DECIMAL(10,2)`, `FOR UPDATE` returned a row that an open transaction had locked. That one got 1213 later.

**Cause.** Locks name keyspaces, and a copy has new ones.

**Fix.** An index records its former keyspaces, and statements respect the locks on their keys there. The lock table's rules are unchanged, so it needs no cluster version.
Locking the table for the publication was rejected: one idle holder would block all writers behind that request.

**Remains.** [Keys that the change adds, drops or converts](new-key-ignores-row-locks.md), a transaction that outlasts 16 copies, and nodes of earlier releases, which ignore the record.

**Test.** `TableCopyLockTest`.

**Cost.** A new field in the catalog record, and one counter test per locked key and former keyspace. Speed was not measured. Transactions that queue during the publication can hold a row in both keyspaces, and so deadlock.
