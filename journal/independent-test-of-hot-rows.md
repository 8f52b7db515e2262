# Independent test of hot rows

An independent review tested [shared scans](shared-scans.md) and [tentative locks](hot-rows.md) on the simulated three-node cluster. Nothing ran on real processes or against MySQL.
No test found a lost update, an oversold counter or a wrong row.

## Defects

| Defect | Outcome |
|---|---|
| `NOWAIT` and `SKIP LOCKED` repeated their request at a tentative lock without a limit. With the reader's node paused, a lock wait timeout of 1 s had given no answer after 3 s, although a longer wait is promised to be 1205. | Fixed: the repetitions count from the first refusal. |
| The answer to a command that nobody awaits has request id 0, which also marked weak locks without a request. It would record a withdrawn lock as granted. Shown in a unit test only. | Fixed: the mark is -1. |
| A plain read on a silent node blocks a `SKIP LOCKED` read that reaches its row, even if later rows are free. The guarantees allow that only for rows that a transaction has locked. | Fixed by [removing tentative locks](hot-rows.md#tentative-locks). |

The silent node may have answered a write of the row, so the other nodes can neither take it nor know that it is locked. Skipping it could report a free row as sold. The only exact remedy is to
remove tentative locks, which costs each such sale at `REPEATABLE READ` a second round.

## What held

| Test | Cases |
|---|---|
| `SharedScanSessionTest`, 200 buyers on one node | 28: time zone, `SET timestamp`, collation, a view that reads the session, user variables and literals in several operators, parameters, offsets, temporary tables, uncommitted inserts, mixed isolation levels, earlier and consistent snapshots, `ADD COLUMN` during the scans. Most also check that exactly the returned rows are locked. |
| `HotRowTest` | 15: eviction after each kind of lock, a write around the lock's expiry, a write on an isolated node, a disconnect, `KILL QUERY` of a waiter |

Through a view that is materialized, `SKIP LOCKED` also locks the rows that only the outer condition rejects. That scan is not shared, and the case was dropped.
Not tested: privileges and view definers, and moves beyond `HotRowMoveTest`.

## The existing tests with their fixes undone

| Undone | Tests that then fail |
|---|---|
| A replay ends its scan once it holds no row | `replayOfSkipLockedEndsOnceItsTransactionHoldsNoRow` |
| A failed replay trains the predictor | One case of `saleThatReadsTheRowAwaitsOneRequestAndItsCommit`, two of `buyersWhoLoadTheEventFirstExcludeEachOtherAndKeepSelling` |
| Waiters leave a counter's queue | `buyersLeaveTheQueueOfACounterThatTurnsHot`, `buyersThatHaveLoadedTheCounterFailAtItsFirstChange` |
| A read after the increment is recorded | `buyersThatReadTheCounterAfterwardsStayInItsQueue` |

The first three were undone together in one run, and the second and fourth in another. No existing assertion was weakened by the work on hot rows: `LockModelTest` gained a kind of lock, and `SeatSaleWorkload` a check.
