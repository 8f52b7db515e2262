# Two clusters share a prefix of backups

**Found by** an independent test (`two_clusters_share_backup_prefix`). Both first backups succeeded, and `verify` or `restore` without `--name` could take the other cluster's. No backup was damaged.

**Cause.** `create` checked the prefix only before it wrote its manifest, and the newest name decided whose prefix it was.

**Fix.** `create` checks again after that write, and deletes its manifest if another cluster has one. Complete backups decide the owner. Where earlier releases left complete backups of several clusters, `--name` is required, and `list` shows the cluster ids.

**Test.** `BackupStorageTest.onlyOneOfTwoClustersCompletesAFirstBackupWhereverTheOtherStarts` and `interruptedBackupOfAnotherClusterDoesNotClaimThePrefix`.

**Cost.** One more listing for each backup. Selecting the newest backup reads every complete manifest.
