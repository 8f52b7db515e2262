# Ignored duplicates and ended table locks gave 1213

**Found by** an independent test of the row lock fixes.

**Symptom.** `INSERT IGNORE` of existing rows in opposite orders deadlocked. A write after `WITH CONSISTENT SNAPSHOT` failed if the snapshot had a table lock that had since ended.

**Cause.** A duplicate was locked exclusively. A write moved its snapshot past the release, which such a snapshot cannot do.

**Fix.** A duplicate gets a shared lock, as in InnoDB. The write keeps its snapshot, and its row locks detect what the holder has changed.

**Rejected.** A shared lock also as a transaction's first lock: `INSERT IGNORE` and then `UPDATE` of one row would deadlock, which it does not in 0.2.0.
Two transactions that begin with each other's duplicate therefore still deadlock.

**Test.** `CrossNodeLockTest`: `ignoredDuplicatesInOppositeOrdersDoNotDeadlock` and `consistentSnapshotWritesAfterAnEarlierReadLockHasEnded` failed before.

**Cost.** After another lock, `INSERT IGNORE` and `UPDATE` of one row can deadlock, as in MySQL.
