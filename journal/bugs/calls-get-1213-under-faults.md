# Calls that locked in one order got 1213 under faults

Found by an [independent test](../independent-test-of-batches-and-chains.md) (`calls_get_1213_under_faults`), whose load was not kept.

**Not reproduced.** A load was written from its description: calls with and without a `SQLEXCEPTION` handler and interactive buyers lock an event, a trigger updates a second row, and other transactions refer to that row.
With pauses and cuts of up to 7 s and crashes, no client got 1213 in 715 sales on direct connections. Neither did one in 1,118 routed sales on release 0.4.0.

**A possible cause was found and fixed.** A statement that finds a parent locked waits for it, and takes its reference locks before its other locks. Chained calls do not, and faults take calls out of their chains.
A call that had already yielded did the same but no longer yielded, so a transaction with the call's order got 1213. That this caused the recorded errors is not shown.

**Fix.** Such a retry requests its references together with its rows (`EarlierLocks`), and no statement [refers to a parent that it locks](calls-of-counters-deadlock-each-other.md).

**Test.** `CallLockOrderTest.repeatedCallRefersToNoParentBeforeItHasItsOtherRows`.
