# Calls that incremented two counters deadlocked each other

Found by an independent test (`calls_of_counters_deadlock_each_other`): at `REPEATABLE READ`, calls with two increments in opposite orders and a child of each row committed about 50 times a second.
`SERIALIZABLE` did the same beside two transactions with a delta on one of the counters.

## Causes

A call without an earlier lock command needs no reservation unless others have one, so the first reservation made all later calls take one. Printing the cycles then showed three causes:

| Cause | Fix |
|---|---|
| A call reserved its first delta, and then locked its other rows, whatever their keys. | The reservation's request starts with the contended rows that precede the counter. |
| A call that found a parent locked took all its reference locks first, also on the parents that it went on to lock. | A single statement omits those references, since its own lock on the row includes them. |
| A statement reserved only one delta, and locked the second counter, on which it could hold an increment lock from an earlier execution. | A single statement reserves each hot counter, in key order. |

Locking all counters once there are two would have been simpler. It was rejected, by reasoning: a call with one hot and one occasionally hot counter would stop all sales for a round.

| Three nodes on two shared cores, 8 s | Release 0.4.0: calls, deadlocks | Now |
|---|--:|--:|
| 36 clients at `REPEATABLE READ` | 147, 247 | 1,247, 0 |
| The same at `SERIALIZABLE`, beside two transactions with deltas | 353, 407 | 3,428, 10 |
| 18 clients that increment one row and assign the other | 206, 203 | 310, 0 |

The ten remaining deadlocks were not traced. No client saw them.

**Test.** `CallLockOrderTest.callsThatIncrementCountersInOppositeOrdersHaveNoDeadlockAtRepeatableRead`.

**Cost.** A round for each further reservation. A contended row that precedes a reserved counter is held for that round too.
