# A call restarts for ever before SKIP LOCKED

**Found by** an independent test of [the order of such reads](nowait-in-call-locks-out-of-order.md), which had caused it (`call_restarts_forever_before_skip_locked`). It was never released.

**Cause.** Each request for the earlier locks restarts the call. A lock that depends on `NOW(6)`, `UUID()` or `RAND()` is new in each execution, and nothing limited the requests.

**Fix.** A call makes one request for each such read, and one more. Any later lock waits for the end of the call, as in 0.4.0.

The same test found that the request omitted parents and index entries (`skip_locked_in_call_precedes_parent_wait`). It now has those that the node knows to be blocked.

**Test.** `OpenTransactionCallTest.callEndsIfEachExecutionNeedsAnotherEarlierLock` and `readThatDoesNotWaitLocksAfterAnEarlierParent` failed before.
