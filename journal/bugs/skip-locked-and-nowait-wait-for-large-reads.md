# SKIP LOCKED and NOWAIT waited above 10,000 rows

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** With one of 22,000 rows locked, `SKIP LOCKED` waited and gave 1205.

**Cause.** The read took each free row, and its confirmation then merged those keys into one range, which included the skipped rows.

**Fix.** A request that would be merged first omits the locks that the transaction holds.

**Test.** `CurrentReadTest.largeSkipLockedReadDoesNotWaitForASkippedRow`.

**Cost.** None is expected; not measured.
