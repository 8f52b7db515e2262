# `backup verify` missed a damaged `log-entry.sha256`

**Found by** reading the code (`verify_misses_damaged_entry_digest`). With that file overwritten, `verify` reported the directory as intact, although a restore compares the file with the archive.

**Cause.** The digest is written after the manifest, which does not list it.

**Fix.** A backup also has the digest's CRC32C, which `verify` checks. A line in the manifest was rejected, because release 0.4.0 would refuse such a backup after a return to it. Earlier backups have no checksum, and are not checked.

**Test.** `S3BackupTest`, in its case of a local directory.
