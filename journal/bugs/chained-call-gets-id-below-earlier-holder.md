# A chained call got a lower id than an earlier holder of its row

Found by sampling `ChainedCallTest.callsOfAStarvedNodeShareALockRequest` with random seeds. In 4 of 660 runs the `AUTO_INCREMENT` ids of the bookings did not follow the event's row lock, as MySQL's do: 38, 41, 39, 42, 40, 43.
Each unit was sold once. The calls were concurrent, so no documented guarantee was broken. Release 0.4.0 has the same code; it was not run.

## Cause

A chained writeset expects only values. After a revocation, a chain's calls for units 38 to 40 failed, and another node sold those units. The call for unit 41 then found the expected 40 and committed, with an id that it had generated before those sales.
The traces show a failed writeset, and then committed ones of the same chain.

## Fix

A call that generates an id above its predecessor's expects all rows of that predecessor, and thus the one with its id.
Expecting the table's highest id instead would fail the chain after every insert of another transaction. With the needless revocations still in place, all of 741 runs then had the ids in order.

**Test.** `ChainTest.memberThatGeneratesAnIdExpectsTheRowsOfItsPredecessor`.

**Cost.** Such a writeset also carries its predecessor's rows and index entries, and apply reads each. The time was not measured. The call is repeated if another transaction changes one of them between the two writesets.
