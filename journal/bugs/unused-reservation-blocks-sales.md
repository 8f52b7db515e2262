# The reservation of a sale that was not made blocks other sales

**Found by** an independent test of [reservations](hot-counter-promises-last-unit-twice.md), which caused it.

**Symptom.** A sale of all three units of a hot counter gets 1205, or is rolled back to a savepoint. Until its transaction ends, a sale of one unit waits, and gets 1205.
Two buyers whose sales have waited and matched no row deadlock if they try a smaller amount. So does a holder's second sale with a waiting buyer. MySQL 8.4 has none of these errors.

**Cause.** A reservation is published before its sale waits, and was released only with all locks of its transaction.

**Fix.** A statement that fails, or matches no row after its wait, releases its reservation. A holder's further sale ignores the reservation of a sale that is waiting for that holder.

**Remains.** A waiting sale still holds up the later sales of third transactions. A sale that is rolled back to a savepoint keeps its reservation, since its client has seen
that the row matched: a release would let another sale make that answer false, and fail the commit. Without reservations both deadlocks were 1213 too, after a wrong answer. In sell-outs by 27 buyers with one sale per transaction,
they reduced the 1213 errors from 875 beside 4,598 sales to none beside 2,846.

**Cost.** One more lock command for such a statement, which does not wait for it.

**Test.** `lockWaitTimeoutReleasesTheReservation`, `secondSaleOfAHolderPassesItsWaiter` and `saleThatMatchesNoRowAfterItsWaitReleasesTheReservation` of `HotCounterTest`. Two expected failures there show the rest.

**Closed** in 0.4.0. A sale [withdraws](../counter-reservations.md) its reservation while it waits. The wait for an undone sale stays: MySQL 8.4 has it too, and a release failed the holder.
