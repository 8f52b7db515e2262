# A call with a result set stayed recorded statement by statement

**Found by** an independent test (`call_with_result_set_stays_stepwise`), before any release had the bug. `COMMIT` got 1213 although only a local variable would have differed.

**Cause.** The [stepwise repetition](handler-makes-commit-compare-local-variables.md) after a conflict sent each result set at once. Its steps could then not be replaced by a merged segment, which would send it again.

**Fix.** `HeldResultSets` keeps the result sets of the repetition, as the merged segment does. A successful replay discards them with their steps. They are sent before the first statement
beyond the segment or its transaction, and at the end of the call, so a handler's output and errors follow them in order.

**Test.** `commitIgnoresLocalVariablesOfACallWithAResultSet` in `OpenTransactionCallTest`, and `HeldResultSetsTest`.

**Cost.** The repetition buffers the segment's results, which are up to 256 KiB unless the data has changed.
