# A second sale of a hot counter ignores a sale that was made

**Found by** an independent test of [the release of unused reservations](unused-reservation-blocks-sales.md), which caused it.

**Symptom.** Two transactions have each sold one of three units. The first waits to sell two more. The second is then told that it has sold two more, and so is the first, whose commit gets 1213.

**Cause.** `SharedLockTable.findEarlierReservations` omitted all reservations of a transaction that waits for the caller, also those of its acknowledged sales.

**Fix.** It omits only the waiter's last reservation, which belongs to the waiting sale.

**Cost.** If the second sale depends on the outcome of the waiter's earlier sale, it gets 1213 for the deadlock.

**Test.** `HotCounterTest.secondSaleOfAHolderCountsTheEarlierSaleOfItsWaiter`.
