# A late lock request locked a row after its transaction had ended

**Found by** an independent test of the router.

**Symptom.** Just after a cut of 0.5 s, a routed `FOR UPDATE NOWAIT` got 3572 for a row that no open transaction had locked.

**Cause.** The cut-off node's request reached the log after the transaction had moved and committed. It was granted, and released in a later entry.

**Fix.** From cluster version 4 a routed transaction's lock requests name their stream, and every node ignores those of a fenced one. A request is repeated elsewhere only after the fence, so
an earlier grant is visible to the next node, which takes it over. The old attempt keeps the locks that its client knows of.

**Rejected.** Remembering ended transactions in the lock table, which would need all of them for the length of a blip.

**Test.** `ChannelFenceTest.lockRequestOfAFencedStreamLocksNothing`.

**Cost.** About 10 bytes in each such request, and a look-up when it is applied. Speed was not measured.
