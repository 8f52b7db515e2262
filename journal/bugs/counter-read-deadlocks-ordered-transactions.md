# Sales that locked in one order deadlocked after a read of their counter

In an independent test (`counter_read_deadlocks_ordered_transactions`) two buyers decremented a hot counter and then charged one wallet. One read the counter in between, and the other's `COMMIT` got 1213.

## Cause

The reader's upgrade passed the increment lock of every holder that waited, also of the buyer who was queued for the wallet. That buyer got the wallet first, but had to commit after the reader.

## Fix

From cluster version 6 on, an upgrade passes at once only the holders that wait for the same row. It passes the others if a cycle leads through one of them. Of two upgrades, the one whose
transaction has locked further rows goes first, which is the order that InnoDB's row lock would have given them. `HotCounterTest` has both cases.

Rejected: keeping a passed holder from getting its next row. It may already hold another one that the reader needs.

The cost is that a reader of the counter, and the sales behind it, wait as long as an earlier buyer waits for another row, as in MySQL. Two holders that have each locked a row which the other
needs after its read of the counter still deadlock.
