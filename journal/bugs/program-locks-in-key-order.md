# A call deadlocks a transaction that locks in the order of its statements

**Found by** an independent test of stored programs.

**Symptom.** A procedure updates a seat and then its event. A transaction does the same, and gets 1213 where MySQL waits.

**Cause.** A call that takes one round requests all its locks after its execution, in key order. It held the event while it waited for the seat.

| Option | Verdict |
|---|---|
| Always request in the order of the statements | Rejected, by reasoning. Transfers in opposite directions never deadlock in key order. They would then, and so would their chains. |
| Make the call the victim | Alone, a stream of such transactions starves it. |
| Both in turn: the call yields, and only its retries use the order of its statements | Chosen. After that it deadlocks only where InnoDB would. |

The retry takes no deltas, since a reservation precedes the other locks. With `wsrep_retry_autocommit = 0` a call cannot yield, and keeps the key order.

**Tests.** `transactionThatLocksInTheOrderOfACallGetsNoDeadlock` in `ProgramConcurrencyTest`, and `CallLockOrderTest`.

**Cost.** A call that has lost a deadlock is not chained. Nothing changes without a deadlock.
