# A damaged backup restored older data with exit code 0

**Found by** an independent test of the operator's tools. With the last byte of `MANIFEST` missing, the restore had an earlier flush; with half of it missing, no data. A second test of those tools showed that
`backup create` exits with 0 for a store with a damaged block.

**Cause:** RocksDB takes a short `MANIFEST` for an interrupted write, and nothing else recorded what the backup should hold.

**Fix:** `backup create` verifies every block and writes `backup.manifest` with the seqno and each file's size and CRC32C. The restore computes the same lines and compares them. A backup without a manifest, as from
0.1.0 and 0.2.0, is refused if it has seqno 0 or a table file that RocksDB does not use, since each missed flush leaves one. That misses only a short `MANIFEST` together with the loss of exactly those files.

**Same mistake elsewhere:** the new test changed a byte in a filter partition, and the restore passed but the store was quarantined at its first start. RocksDB's `verifyChecksum` skips those partitions. Opening a file with the filter's
policy reads them, so backups, `node recover` and full copies now all verify that way. A live store with a short `MANIFEST` opens an earlier flush, which the log or a full copy completes.

**Test:** `BackupsTest` truncates, changes and deletes every file, with and without a manifest.

**Cost:** creating a backup reads it twice, where it read almost nothing; a restore reads it three times instead of twice. Not measured. Earlier releases ignore the new file.
