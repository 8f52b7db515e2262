# The index of key locks removed the wrong reservation

Found by an independent test (`lock_index_removes_wrong_reservation`), before any release had the index. One node acknowledged an `UPDATE` that the others rejected, and stopped as diverged. A buyer sent lock requests without end.

## Cause

`IndexedLock.compare` ignored the amount of an escrow. A reservation outlasts `ROLLBACK TO SAVEPOINT`, and the next delta has the same write index, so the release of one could remove the other from the `KeyLockTree`.
Each node decides by itself whether it has that tree. One with it granted a wait for the kept escrow at once, and one without it queued the wait.

## Fix

The order includes the amount. `GrantedLocksTest.keyLockTreeRemovesOnlyTheReleasedReservation` shows it.

The other orders were checked for the same mistake. Requests have distinct arrival numbers, and holders distinct slots. The category holds the other fields of a lock, and `SortedAccesses` removes nothing.
