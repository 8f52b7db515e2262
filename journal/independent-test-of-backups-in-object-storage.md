# Independent test of backups in object storage

One run on real processes, with SeaweedFS and a store of 30 MB on three nodes.

| Tried | Result |
|---|---|
| Two nodes create the first backups of a prefix at once | Both succeed. |
| 30 s of writes, two nodes that run `create` and two clients that run `prune --keep 1` | All 15 backups and 20 prunings succeed, and the 2 remaining backups verify. The next backup, which uploads no chunk, restores whole. |
| `create` and `prune` with another passphrase | Both refuse. |
| `restore` killed during the download, and after its first file in the store and in the log | The node refuses to start all 3 times, and the next restore has the expected row count and checksum. |
| `restore --archive --until-seqno` | The expected row count and checksum. |
| Nodes and a router without the S3 libraries | They serve queries. Only `S3ObjectStore` and `EncryptedObjects` import these libraries. |
| Another cluster backs up to the same prefix | **Loss:** `prune --keep 1` deleted every backup of the first cluster, and `restore` yielded the other's data. |

Chunks are reused by SHA-256, so equal file names do no harm.

## One cluster for a prefix

A restore drill that keeps the production's backup job is enough for the loss above. The manifest now has the cluster's id, and `create` refuses if the newest readable manifest has another.
The alternative was to count `--keep` for each cluster and to require `--name` in a mixed prefix. That keeps a replaced cluster's backups forever, and shows the mistake only at the restore.
The refusal costs a new prefix after a restore or a recovery.

## Limits

- Two clusters whose first backups of an empty prefix list it before either manifest exists both succeed. The next backup of one of them is refused.
- Backups that run at once are ordered by name, not by seqno. Once, `prune --keep 1` kept seqno 308 and deleted 309. Both were whole.

## Changed tests

`PathArgumentTest` is stricter than before: its `create` cases no longer fail for a missing `--config`. The exemption of `BackupFiles` in `ArchitectureTest` is sound, since a download is
verified before it is installed, and a marker keeps the node from starting until the restore ends.
