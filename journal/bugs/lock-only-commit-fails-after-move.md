# The COMMIT of a routed transaction that had only locked rows got 1213

**Found by** an independent comparison of routed and direct sessions under pauses.

**Symptom.** The response to such a `COMMIT` was lost in a blip. The client got 1213, although no other client existed.

**Cause.** Only a writeset recorded an outcome for the router. The node had released the locks, so the repetition on another node found none to take over.

**Fix.** A routed transaction that holds locks commits through a writeset even without writes. It carries the outcome, releases the locks, and reads only a key that
nobody writes, so it cannot conflict. Earlier releases understand it.

**Elsewhere.** [`ROLLBACK`](move-during-transaction-end-gives-1213.md) after other statements of its request.

**Test.** `RouterFailoverTest.commitThatOnlyReleasesALockSucceeds`.

**Cost.** The writeset replaces the release, so there is no further round. Speed was not measured.
