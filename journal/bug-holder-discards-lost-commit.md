# The last holder of a lost commit discards it unnoticed

**Found by** the design work on [unconfirmed members](unconfirmed-members.md). A commit is lost only outside the assumptions: a majority of rolled-back disks, a false `confirm-disk`, a snapshot with memory. The manual
says that a member that knows of it stops and keeps its data. The simulator's invariants stop at the loss, so the tests run one seed twice and carry the holder's volume from one history into the other.

## By a full copy: fixed

**Cause.** The conflict was found only by comparing entries. Once the peers had discarded those, the holder took a full copy, although its store held the commit.

**Fix.** From cluster version 4 each view records where the last 32 epochs began. A later epoch that began at or below a member's commit position proves that the history lacks that commit. A peer that sees this
in the member's status sends the position in its heartbeat. The member checks it and stops, which precedes a full copy, since that needs a second of contact.

**Limit.** The holder must return within 32 epochs, or while a log still has the entry. Positions prove nothing if the rolled-back members forgot the election too,
and one of them won the same epoch again.

**Test.** `SimulatedRollbackTest.holderOfALostCommitStopsInsteadOfTakingAFullCopy`; before, the holder rejoined.

**Cost.** Up to 512 more bytes in the membership, which is also stored with each applied batch. Speed: not measured.

## By truncation after a reboot: no fix is possible

A commit is acknowledged once a quorum has synced it, and a holder may lose power before it hears of that. Its disk then equals that of a member whose last entries reached nobody else. That member
must truncate them and rejoin by itself, as after any crash of a sequencer, and the peers have forgotten the commit by assumption. Stopping at every such tail would make ordinary crashes need an operator. A second synced round before each
acknowledgement would only move the gap to the members outside that round, and double the latency.

Writing the commit position lazily would shorten the gap, which now reaches back to the store's last flush, at most 30 s, but cannot close it. It was not built: it adds a periodic write of the manifest to the commit path, and a holder that has flushed any lost commit already stops.
`SimulatedRollbackTest.rebootedHolderOfALostCommitThatIsOnlyInItsLogStops` is expected to fail.
