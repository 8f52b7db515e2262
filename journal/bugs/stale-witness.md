# A stale witness or a snapshot with memory confirms a rolled-back disk

**Found by** the design work on [unconfirmed members](../unconfirmed-members.md), and documented as an assumption. Reproduced in the simulator: five members commit on three, all stop, one
of the three is rolled back, and it starts with the two outdated ones. They elected a sequencer without the commit.

## A stale witness: fixed

**Cause.** A witness confirmed every state of its incarnation from its own position on. If the volume ran on another machine and came back rolled back, without a reboot, the
witness knew nothing of that time.

**Fix.** Each start that no witness confirms raises the disk's *generation*, before anything is sent.

| The snapshot is from | What exposes it |
|---|---|
| The other machine | A witness confirms only the generation that it was written for. |
| The first machine | Disk and witness match, so only peers can know. The other machine was confirmed by a view that a member of every possible quorum holds, and each view now records the voters' generations. A voter that reports a lower one counts as unconfirmed, and takes a new incarnation once it has that entry. |

**Rejected.** Binding the witness to the mount: mount ids are reused, and systemd gives each start new ones. An expiry: a crash would then need more than a quorum. Recording acknowledged
positions in the log: a member that first promises a later epoch, or catches up, no longer looks older than them.

**Limits.** The second row needs cluster version 4. It relies on the other holders of that view, so it does not cover two volumes that both return to stale witnesses, nor a machine
that only `confirm-disk` confirmed.

**Tests.** `SimulatedRollbackTest.witnessDoesNotConfirmAVolumeThatHasRunOnAnotherMachine`, both rows, failed with `SequencerCompleteness`. The random simulation has the fault too.

**Cost.** The log's metadata has 8 more bytes, which earlier releases ignore; the witness file keeps its layout. At version 4 a heartbeat has 24 more bytes and a membership entry 17 for each member that has rebooted.
Speed: not measured.

## A snapshot with memory: no fix is possible

Take members A to E, with D and E down, and compare two runs from the moment at which C's machine is snapshotted.

1. C's machine is paused, A and B crash, D and E start, and C resumes.
2. A, B and C commit. Then A and B crash, D and E start, and C's machine is reverted.

C, D and E have the same disks, memory and messages in both. In the first run they must serve, because a pause and the crash of a minority may stop nothing. In the second they must not. Clocks do not differ either:
the pause may be as long as the second run. Only evidence from outside the machine could help. A hypervisor's generation id is not offered by all of them, changes for harmless clones too, and would have to be read
atomically with each acknowledgement. A fourth copy of each commit would end the tolerance of two failures.

The loss needs all other holders to be unreachable. Any running peer that saw a later acknowledgement exposes the rollback with its next heartbeat.
It is an assumption in `docs/guarantees.md`. `SimulatedRollbackTest` shows the loss, and that one running holder prevents it.

## Two volumes that return to stale witnesses: fixed

**Symptom.** With one of five members down, two volumes moved to other machines, were truthfully confirmed there, and returned rolled back to their first machines while the other two holders were cut off.
Real processes sold a seat twice. The generations did not help, because no running member held the view that recorded them.

**Fix.** The witness file names the attachment of the volume, and confirms nothing after it has changed. It still exposes a disk that is older than it.

| Candidate for the attachment id | Measured on Linux 7.3, mounting one image twice |
|---|---|
| Device number | 7:4 both times |
| Mount id | Rejected above |
| `diskseq` of the device (used) | 43, then 45. It does not change if a shared disk stays attached. |
| Inode number of `/sys/fs/ext4/DEVICE` (used) | 30316, then 30370. It also changes when the device stays attached. |

A file system without a single block device has neither, and keeps the earlier limit of one volume. Distrusting its witness would make every crash there a reboot.
A witness of release 0.3.0 has no id and is trusted once, so an upgrade is no reboot.

**Cost.** Unmounting the volume counts as a reboot. **Tests.** `VolumeAttachmentTest`, `MappedWitnessTest`. The five real processes now wait for the holders.

## File systems without an attachment id: fixed

`stale_witness_without_block_device`, from a review of the documented assumptions. A witness now confirms a disk only if the kernel shows an id that changes with every mount: the directory of ext4 or XFS in `/sys/fs`. `diskseq` alone does not
change for a shared disk. A memory file system cannot run elsewhere, and has its device number. On all others the witness still exposes an older disk, but every start counts as a reboot, which the node logs.

**Cost.** There, a restart of all members needs all members, or `confirm-disk`. **Test.** `MappedWitnessTest.stateOfAVolumeWithoutAnIdKeepsItsPositionsAndConfirmsNothing`.
