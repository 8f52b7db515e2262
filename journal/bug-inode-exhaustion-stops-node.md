# Inode exhaustion stops a node (open)

**Found by** the tests of [the fix for deletions on a full disk](bug-delete-on-full-disk-stops-cluster.md).

**Symptom.** On a volume of 512 MiB with only 512 inodes, the node's own files used all of them. It exited with `No space left on device` instead of
refusing inserts with 1114.

**Cause.** `SpaceGovernor` measures only free bytes.

**Open.** No fix was tried.

**Test.** `ExhaustedVolumeTest.insertsAreRefusedBeforeTheLastInodeIsUsed`.
