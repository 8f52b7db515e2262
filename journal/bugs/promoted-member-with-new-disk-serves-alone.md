# A promoted member with a new disk serves alone

**Found by** an independent test (`promoted_member_with_new_disk_serves_alone`). One standby was promoted, and the cluster grew to three. That member's disk was replaced, and it restarted while it was
catching up and cut off. It elected itself, served the former cluster's rows, and sold a seat that the majority had sold.

**Cause.** With `promotion_id` in its file, a node reads each membership of the former cluster as an unformed one of the file's members, whose unanimous election assigns the first votes. Nothing
distinguished the standby's disk from a refilled one whose log happens to end among those entries. The unformed entry of `node recover` and of a restore had the same flaw, for a log that ends exactly there.

**Fix.** The log's metadata records that the log was empty, damaged or rolled back since this disk's last promotion or forced recovery. Such a disk supports an election that assigns the first votes, but never stands in it.

| Option | Assessment |
|---|---|
| Remove `promotion_id` from the file once the cluster has formed | Files are deployed from copies, and the node may not be able to write its own. |
| Record a permit in the promoted or recovered disk | A directory that 0.4.0 restored or promoted, and has not started yet, would never form a cluster. |
| Mark refilled disks (chosen) | Earlier disks count as unmarked. A disk that 0.4.0 has only partly refilled at the upgrade stays exposed until it has caught up. |

**Tests.** `SimulatedStandbyTest.replacedDiskDoesNotRepeatThePromotion` failed with `SequencerCompleteness`. `standbyWithAnEmptyDiskTakesPartInThePromotion` guards the other direction.

**Cost.** One more byte of metadata, which earlier releases ignore.
