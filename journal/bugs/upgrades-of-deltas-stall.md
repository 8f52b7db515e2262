# Buyers with deltas stall the apply threads when they read their counter

**Found by** the opening of [a sale that reads its counter](../hot-rows.md#buyers-who-read-the-counter-afterwards). The earlier fix only kept such buyers from taking deltas.

**Symptom.** If a thousand transactions hold deltas of one counter and then read it, every node's apply thread works for seconds.

| Cause | Change |
|---|---|
| Each upgrade woke all earlier ones, and each of those passed all holders to find one that was running. That is cubic, not quadratic. | It wakes only the head of the queue. The locks of a key are grouped by the state of their holders (`GrantState`), so an upgrade skips those that it passes. |
| An upgrade behind an ordinary waiter found a cycle, and then counted as passing the queue. Every release woke all such requests. | Upgrades queue at the head. |
| Each upgrade searched all waiters for a cycle. | Upgrades that follow only upgrades, and wait only for running transactions, cannot close one. |
| A new waiter compared its rank with that of every holder of an increment lock. | Those take no turns. |
| The release of a reservation woke every waiter, since no request covers an escrow. | It wakes the head, and those who wait for that escrow. |
| Each later statement of the upgraded sale listed all reservations. | It copies their counts by amount. |

| | Before | After |
|---|--:|--:|
| One lock table, 1,000 upgrades without escrows, the first four changes | 13 s on average over four cases | 17 to 33 ms |
| Three simulated nodes, 4,000 buyers, the fifth change alone | 30.3 s | 10.8 s |

Those are single runs of tests, without the optimizing compiler. The changes of the first row, and the last change, were not timed separately.

**Wrong guess:** that the first four sufficed. Their test had no escrows, and only a profile of whole sales showed the other two.

**What remains.** An upgrade still searches the queue while a holder of a reference or shared lock on that row waits for another row, or a range waits ahead of it. That is the search which every waiting lock holder makes.

**Tests.** `workOfAnUpgradeDoesNotGrowWithTheHoldersOfItsCounter` in `LockTableTest`, and `holdersOfDeltasThatGoOnToReadTheCounterEachSeeAnotherValue` in `HotRowTest`.
