# An old snapshot limits deletions on a full disk (open)

**Found by** the tests of [the fix for deletions on a full disk](delete-on-full-disk-stops-cluster.md). Before it, the node exited instead.

**Symptom.** While an earlier transaction is open, deletions on a full disk wait and get 1114. Of eight sessions that deleted with overlapping scans,
six got 1205 after 50 s, and the holder of the locks then went on. A single transaction that writes more than a third of the free space is refused too.

**Cause.** The disk must hold both the rows that the snapshot reads and the record of their deletion. A statement that waits for a lock also keeps its snapshot.

**Open.** For an open transaction, only ending it makes room. An autocommit statement could release its snapshot while it waits for a lock; that was not tried.

**Test.** `FullVolumeTest.allRowsAreDeletedBesideAnOldTransaction`.
