# The reservation of a sale that was not made blocks other sales (open)

**Found by** an independent test of [reservations](bug-hot-counter-promises-last-unit-twice.md), which caused it.

**Symptom.** A sale of all three units of a hot counter gets 1205, or is rolled back to a savepoint. Until its transaction ends, a sale of one unit waits, and gets 1205.
Two buyers whose sales have waited and matched no row deadlock if they try a smaller amount. So does a holder's second sale with a waiting buyer. MySQL 8.4 has none of these errors.

**Cause.** A reservation is published before its sale waits, and is released only with all locks of its transaction.

**Open.** No repair was tried. Reservations stay: without them both deadlocks were 1213 too, after a wrong answer. In sell-outs by 27 buyers with one sale per transaction,
they reduced the 1213 errors from 875 beside 4,598 sales to none beside 2,846.

**Test.** Three expected failures in `HotCounterTest`.
