# A deadlock reached the handler of another statement

**Found by** an independent test (`deadlock_reaches_wrong_handler`). A seat was booked without its payment, and no statement failed.

**Cause.** A deadlock of a segment rolled the transaction back, so nothing could find the failed statement. Error 1213 went to the segment's first one, whose `CONTINUE` handler swallowed it. A failed replay did the same.

**Fix.** A failed segment is undone like a statement, and the transaction stays. The statement that deadlocks again in the stepwise repetition gets the error. See [Repetition of calls](../repetition-of-calls.md).

**Test.** `deadlockReachesTheHandlerOfItsStatement` and `conflictReachesTheHandlerOfItsStatement` in `CallRepetitionTest`.
