# Inode exhaustion stops a node

**Found by** the tests of [the fix for deletions on a full disk](delete-on-full-disk-stops-cluster.md).

**Symptom.** On a volume of 512 MiB with only 512 inodes, the node's own files used all of them. It exited with `No space left on device` instead of
refusing inserts with 1114.

**Cause.** `SpaceGovernor` measured only free bytes.

**Fix.** Free space counts only as far as there are inodes for the table files that would fill it. While space is low, a warning names the free inodes.
A node whose last inodes another program takes still exits, as it does without blocks.

**Test.** `ExhaustedVolumeTest.insertsAreRefusedBeforeTheLastInodeIsUsed`.

**Cost.** One `statvfs` call for each measurement.
