# Error 1114 skipped the handlers of a procedure

**Found by** an independent test (`full_disk_error_skips_handlers`). The `ROLLBACK` of an `EXIT` handler did not run, and the next call committed half of the transaction.

**Cause.** Only the errors 1205, 1213 and 3572 had a segment repeated stepwise. Every other transient error ended the call.

**Fix.** Every error that a handler may take has the segment repeated. A stepwise segment passes the errors of its assignments, such as 1038, to the handlers itself.

**Test.** `exhaustedMemoryReachesAHandler` in `CallRepetitionTest`, and `CallFaultTest`.
