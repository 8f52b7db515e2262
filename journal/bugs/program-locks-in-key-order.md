# A call deadlocks a transaction that locks in the order of its statements

**Found by** an independent test of stored programs.

**Symptom.** A procedure updates a seat and then its event. A transaction does the same, and gets 1213 where MySQL waits.

**Cause.** A call that takes one round requests all its locks after its execution, in key order. It held the event while it waited for the seat.

| Option | Verdict |
|---|---|
| Always request in the order of the statements | Rejected, by reasoning. Transfers in opposite directions never deadlock in key order. They would then, and so would their chains. |
| Make the call the victim | Alone, a stream of such transactions starves it: 180 calls beside nine of them lost 1,539 deadlocks. |
| Both in turn: the call yields, and only its retries use the order of its statements | Chosen. After that it deadlocks only where InnoDB would. |

The first version, the commit "Let a call yield in a deadlock, and retry in the order of its statements", let one transaction end all chaining for as long as the load lasted. Its retries made the next calls yield, and so on.
Deadlocks in the simulator, with 18 clients that run 20 times each; each row includes the ones above it:

| Version | One transaction at the start | One client with transactions | Nine |
|---|--:|--:|--:|
| The first | 647 | 645 | 335 |
| A cycle without a transaction does not change the order | 14 | 1,450 | 283 |
| The request that waited for the victim moves to the head, and a chain loses only its first call | 3 | 46 | 266 |

The retry takes no deltas, since a reservation precedes the other locks. With `wsrep_retry_autocommit = 0` a call cannot yield, and keeps the key order.

**Tests.** `transactionThatLocksInTheOrderOfACallGetsNoDeadlock` in `ProgramConcurrencyTest`, and `CallLockOrderTest`.

**Cost.** A call that has yielded to a transaction is not chained. Nothing changes without a deadlock.
