# A dropped procedure commits with its definer's privileges

**Found by** an independent test (`dropped_procedure_commits_writes`). A caller whose transaction had only read another table ran a procedure after `DROP PROCEDURE` had returned, and its write committed.

**Cause.** A `CALL` is planned on the catalog of its transaction's snapshot. Certification protects the routine's descriptor only in that transaction, and a procedure outlasts it with `START TRANSACTION`, `COMMIT`, `ROLLBACK`,
DDL or `SET autocommit`. Functions, triggers and views cannot end their transaction, so their writes were always certified.

**Fix.** A `CALL` in an open transaction gets 1412 if a routine that it names differs from the latest catalog. MySQL would use the new definition; a second catalog within one transaction was not worth that.

**Test.** `AccessComparisonTest.openTransactionCannotUseAChangedProcedure` failed in 10 of 24 cases.
