# Sales that update their counter's row twice deadlocked

Found by an independent test (`reserved_column_deadlocks_second_delta`), before any release had the bug. With `AND revenue < 1000000` in a sale and `SET revenue = revenue + 10` after it, 95% of the transactions got 1213.

## Cause

[A reservation names the columns that its transaction has read](increment-with-assignment-breaks-reservation.md). All buyers got their first one, and each second delta then waited for the escrows of the others. Such a wait passes nobody.

## Fix

If a delta conflicts only with column reads, its statement restarts and locks the row. After an earlier delta that is an upgrade, which waits for the other buyers, and passes those that wait for the row too.
The check of a passing write ignores the column reads among the other reservations, which a delta that is about to be withdrawn can violate.
`HotCounterTest.secondDeltasThatChangeTheConditionsOfEachOthersSalesDoNotDeadlock` shows it. Such sales now run one at a time, as in MySQL.

Two other fixes were considered. Locking only for a column of the transaction's own reads misses two kinds of sale that change each other's conditions. Ignoring the reads of others lets a second delta fail their commits.
