# Scans that take turns at one range deadlock

**Found by** an independent test of [the locks on rejected rows](index-scan-leaves-rejected-rows-unlocked.md), which had caused it (`guard_scan_deadlocks_with_waiters`). It was never released. With 2,000 seats and 40 buyers, most transactions got 1213.

**Cause.** Each waiter's request counted its rejected rows, so 25 filled half of the lock table. Later ones queued for the range alone. A waiter with rows then kept them while such a holder had the range, and needed one.

**Fix.** The table omits the rejected rows of a request whose range another transaction holds. After the grant the statement takes those that are free.

**Cost.** A scan that has waited takes one more round, and only certifies a rejected row that a writer holds at that moment, as 0.4.0 did for all.

**Test.** `RejectedRowLockTest.manyScansOfOneRangeTakeTurnsAndThenUpdateARejectedRow` failed before.
