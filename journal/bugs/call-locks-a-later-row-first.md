# A call held a later row while it waited for an earlier one

Found by `CallLockOrderTest.callsThatIncrementCountersInOppositeOrdersHaveNoDeadlockAtRepeatableRead`, which counted one deadlock in about one of 40 to 80 runs
after the fix of [`calls_of_counters_deadlock_each_other`](calls-of-counters-deadlock-each-other.md). The victim was retried, so no client saw it.

## Causes

Runs with random seeds, which printed all requests and cycles, showed two cycles. Both arose in the first calls of a run.

| Cause | Fix |
|---|---|
| A reservation's request started only with the preceding rows that were contended. A call reserved row 2 before its node found row 1 contended, and then waited for a call that had reserved row 1 and waited for row 2. | The request also starts with the preceding rows of the counter's table, while the lock table has room. |
| A stale execution left its implicit locks on rows 1 and 2. While the next execution waited for row 1, a request of its node made the lock on row 2 explicit. This needs no counter. | A single statement releases those locks when it requests its rows or a reservation. The request also replaces any that were made explicit. |

With the first fix alone, one of about 340 runs had a deadlock. With both, none of 1,100 had, half of them with each argument.

Locking the preceding rows of all tables with the reservation was not tried: it would make the seats of an on-sale explicit locks. Calls that change two tables in opposite
orders can therefore deadlock until the earlier row is contended, as they do in MySQL, and are retried.

**Tests.** `CallLockOrderTest.callsThatReserveUncontendedCountersInOppositeOrdersHaveNoDeadlock` and `restartedCallHoldsNoLaterRowWhileItWaits`. Each failed with all of 15 random seeds without its fix.

**Cost.** No further round. A row that precedes a reserved counter in its table is held from the reservation on. A restarted statement that has to wait can be passed on its later rows.
