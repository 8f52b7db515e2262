# The last holder of a lost commit discards it unnoticed

**Found by** the design work on [unconfirmed members](../unconfirmed-members.md). A commit is lost only outside the assumptions: a majority of rolled-back disks, a false `confirm-disk`, a snapshot with memory. The manual
says that a member that knows of it stops and keeps its data. The simulator's invariants stop at the loss, so the tests run one seed twice and carry the holder's volume from one history into the other.

## By a full copy: fixed

**Cause.** The conflict was found only by comparing entries. Once the peers had discarded those, the holder took a full copy, although its store held the commit.

**Fix.** From cluster version 4 each view records where the last 32 epochs began. A later epoch that began at or below a member's commit position proves that the history lacks that commit. A peer that sees this
in the member's status sends the position in its heartbeat. The member checks it and stops, which precedes a full copy, since that needs a second of contact.

**Limit.** The holder must return within 32 epochs, or while a log still has the entry. A [random offset](restored-founders-split-cluster.md#second-fix) makes it unlikely that rolled-back members win the same epoch again, after which positions would prove nothing.

**Test.** `SimulatedRollbackTest.holderOfALostCommitStopsInsteadOfTakingAFullCopy`; before, the holder rejoined.

**Cost.** Up to 512 more bytes in the membership, which is also stored with each applied batch. Speed: not measured.

## By truncation after a reboot: narrowed, and no longer silent

**Cause.** Only the witness and the store held the commit position, so a reboot forgot up to 30 s of it, and the holder truncated those commits as an unfinished tail.

**Fix.** The log keeps the commit position in a file of its own, which a background thread syncs every 250 ms. A holder that knows of one lost commit stops. Before a rebooted member truncates later entries, or replaces
them by a full copy, it logs a warning and copies them to a file. No command reads that file.

**Tests.** `SimulatedRollbackTest.rebootedHolderOfALostCommitThatIsOnlyInItsLogStops` failed before. `rebootedHolderSavesTheEntriesThatItDoesNotKnowToBeCommitted` and `SegmentedLogTest` cover the copy and a torn hint.
A real holder that is killed 0.6 s after the commit stops; without its hint, the saved file has the row.

**Cost.** Up to four more fsyncs each second, for which no commit waits. Speed: not measured. An ordinary unfinished tail leaves a warning and a file too.

**Why the holder cannot always stop.** A commit is acknowledged once a quorum has synced it, and a holder may lose power before it hears of that. Its disk then equals that of a member whose last entries reached nobody else. That member
must truncate them and rejoin by itself, as after any crash of a sequencer, and the peers have forgotten the commit by assumption. Stopping at every such tail would make ordinary crashes need an operator. A second synced round before each
acknowledgement would only move the gap to the members outside that round, and double the latency.

`SimulatedRollbackTest.rebootedHolderOfALostCommitThatItsHintLacksStops` is expected to fail.

## Closed as an assumption

The remaining case needs a commit that is already lost outside the assumptions, and looks like the unfinished tail of every power loss. Stopping there would need an operator after each one.
`blipdb node show-discarded` now prints the saved entries as rows. It decodes them in the command's process, with the running node's table definitions and any in the file, so a large file costs the node no heap.
A key under a collation cannot be decoded, so a deletion shows the row that the cluster still has. `RestartAuthorityTest` loses seven commits on real processes, and reads them back.
