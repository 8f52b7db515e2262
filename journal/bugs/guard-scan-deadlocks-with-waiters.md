# Scans that take turns at one range deadlock

**Found by** an independent test of [the locks on rejected rows](index-scan-leaves-rejected-rows-unlocked.md), which had caused it (`guard_scan_deadlocks_with_waiters`). It was never released. With 2,000 seats and 40 buyers, most transactions got 1213.

**Cause.** Each waiter's request counted its rejected rows, so 25 filled half of the lock table. Later ones queued for the range alone. A waiter with rows then kept them while such a holder had the range, and needed one.

**Fix.** The table omits the rejected rows of a request whose range another transaction holds. After the grant the statement takes those that are free.

The same test found that half of nine buyers of 12,000 seats got 1213 (`large_scans_of_buyers_deadlock`). A plan above one request kept the locks of a discarded execution while it waited for another row.
Such a scan now also takes only its result and range in order, and then the free rows.

**Cost.** A scan that has waited, or that is so large, takes one more round, and only certifies a rejected row that a writer holds at that moment, as 0.4.0 did for all.

**Test.** `RejectedRowLockTest.manyScansOfOneRangeTakeTurnsAndThenUpdateARejectedRow` and `scansAboveOneRequestTakeTurnsWhateverRoomEachHasFound` failed before.
