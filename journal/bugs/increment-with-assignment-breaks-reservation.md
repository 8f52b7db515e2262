# A delta changed the condition of a reserved sale

In an independent test (`increment_with_assignment_breaks_reservation`), `SET status = 'closed', version = version + 1` did not wait for a buyer whose sale had `status = 'open'`. That buyer's `COMMIT` got 1213.

## Cause

A reservation held only the guards on the columns that its delta changes. The other conditions were certified reads, and increment locks are compatible.

## Fix

A reservation also names the other columns of the row that its transaction has read, and does not apply beside a delta that changes one. The later of the two waits, and then validates those columns.
Only origins evaluate reservations, and they all run one release, so the lock table is unchanged. `HotCounterTest` has both orders, and deltas that must not wait.
