# A cluster restored from a backup taken during a large commit discarded its first writes

**Found by** an independent test of recovery. The restored nodes were ready, but inserts never returned.

**Cause:** between two fragments of a writeset, a store's resume point lies before its seqno. The restored log started at the resume point, and the deliverer drops everything up to the store's seqno, so the new cluster's first views and writes were dropped.

**Fix:** `ReplicaLoader.forceNewCluster` fills the log with empty entries through the store's seqno. That also covers `node recover` with a log that ends before it. A point-in-time restore imports the real entries, and was not affected.

**Test:** `LargeCommitBackupTest` takes backups under commits of 12 MB until two lie between fragments, and restores each into two nodes. **Cost:** none known.
