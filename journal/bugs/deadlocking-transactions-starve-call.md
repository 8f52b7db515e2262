# Deadlocking transactions starved a repeated statement

Found by an independent test (`deadlocking_transactions_starve_call`). Beside transactions that locked two rows in both orders, a `CALL` waited for as long as that load lasted.
An autocommit `UPDATE` of both rows did too: four of them were retried 44 times in the simulator.

## Cause

Each retry queued for its first row. When it got that, the holder of the second was already waiting for the first, so the retry closed the cycle and was its victim.

| Option | Verdict |
|---|---|
| The retry queues at the head | Rejected, by reasoning. It reaches the same cycle sooner. |
| The oldest request wins | Rejected, by reasoning. A transaction that did not close the cycle would get 1213, for a statement that can be repeated. |
| The retry waits for its locks together | Chosen. It holds nothing, so it is in no deadlock, and nobody else fails for it. |

## Fix

From cluster version 6 on, the first request of a statement that has lost a deadlock is granted like consecutive table locks: it stands in all its queues, and gets all locks at once.
Lock holders pass it to break a cycle, and requests without locks never do. A chain that has lost a deadlock is repeated in the same way, with all its calls.
The request has an `OwnerIdentity` that version 5 reads as that of any single statement, so no format changes.

On three nodes with 18 such transactions, a call and an `UPDATE` each took 7.3 s of an 8 s load in release 0.4.0. They now take at most 1.4 s, and the transactions 1.1 s.

**Tests.** `CallLockOrderTest.statementLosesAtMostTwoDeadlocksToTransactionsInOppositeOrders`, and three in `LockModelTest`.

**Cost.** A waiting retry keeps later requests from a row that is free, as holding it would. Only the first 256 locks are grouped, since each check of a waiter visits all of them.
A statement that needs more, or other rows after its wait, takes those in the order of its accesses, and can lose again.
