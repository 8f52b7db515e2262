# A handler made `COMMIT` compare local variables

**Found by** an independent test (`handler_makes_commit_compare_local_variables`), before any release had the bug. `COMMIT` got 1213 although no response would have differed.

**Cause.** Beside a handler for 1213, a conflict repeats a segment stepwise before the replay, because a failed replay leaves no transaction in which to find the failed statement.
The record then kept those steps. Their digests include local variables, and their transaction cannot move.

**Fix.** The replay omits the repeated steps. If it fails, the statement with the conflict gets the error as before. If it succeeds, the segment runs merged again.
The steps remain if none of them has a conflict, or after 10 repetitions.

**Test.** `callBesideAHandlerIsMergedAgainAfterAConflict` in `CallRepetitionTest`. A call with a result set needed [another fix](call-with-result-set-stays-stepwise.md).
