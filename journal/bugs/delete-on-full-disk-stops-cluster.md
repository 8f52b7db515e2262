# Deletions on a full disk stopped every node

**Found by** an independent test of the operator's tools. Release 0.2.0 exits too.

**Symptom.** After error 1114 on volumes of 500 MiB, five to eight batches of `DELETE ... LIMIT 10000` on a table with an index of 500-byte keys ended all
nodes with `No space left on device`, and so did every later start. `ON DELETE SET NULL` on rows of 1 KB also ended a node.

**Cause.**

- Every flush writes a recovery point, which holds the conflict window. With those keys a flush of a 3 MiB buffer wrote about 24 MiB. The reserve ignored that.
- Nothing limited deletions, although their tombstones and rewritten child rows take space until a compaction. Their flushes got that compaction aborted.
- The file of the failed flush stayed in `staging`, and left no room to open the store.

**Fix.**

- The reserve includes three recovery points. When space is short, a flush waits up to 6 s for a running compaction.
- Members report `DiskSpace.getDeletionBytes`: the free space, less a recovery point and twice the bytes that are unflushed or not yet reclaimed. It does not
  depend on the reserve, so deletions still work on a volume that other files have filled. Release 0.2.0 ignores the added field.
- A statement that has deleted rows reserves that space when it is confirmed, or waits. In autocommit it restarts every 2 s, since its own snapshot may retain
  the data. After the lock wait timeout it gets 1114.
- Rewritten rows on a full volume start reclaiming, as deletions do. `staging` is deleted before the store opens.

A first attempt limited deletions by the free space alone. No node exited, but recovery points filled the volume of a lagging node, and `DELETE` got 1114.

**Test.** `FullVolumeTest`.

**Cost.** With those keys, volumes of 500 MiB took 180,000 rows instead of about 250,000. Three nodes then deleted all of them in 23 s (one run).

**Limits.** [An old snapshot still stopped deletions](old-snapshot-limits-deletions-on-full-disk.md), which was fixed later.
[A flush of long keys](flush-of-long-keys-stops-full-node.md) or [a lack of inodes](inode-exhaustion-stops-node.md) could still end a node, and were fixed later.
A reservation lasts 2 s and is known only to its node, so many large transactions that commit together can exceed the space, as inserts can.
That follows from the code and was not reproduced.
