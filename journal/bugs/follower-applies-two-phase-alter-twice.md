# A two-phase ALTER TABLE was applied twice

**Found by.** An independent test of the binary log.

**How it showed.** With `binlog_alter_two_phase`, a swap of two column names was undone.

**Cause.** MariaDB logs the statement at its start and again at its commit or rollback, and marks each in a status variable that the follower skipped.

**Fix.** `QuerySettings` reads the variable, and only the commit is executed. The other skipped variables were reviewed: the increment, the connection's character set, `explicit_defaults_for_timestamp`, the default collation and the invoker are now used. Without the last, `DROP USER CURRENT_USER` named the account that ran `START REPLICA`.

The same class matched savepoints by their quoted ASCII spelling, so `ROLLBACK TO` with another one discarded the whole transaction's rows. It now unquotes names and compares them in the source's system collation.

**Tests.** `SourceDialectTest`: the cases under "Transactions", `twoPhaseAlterThatFailsIsNotApplied` and `currentUserIsTheAccountOnTheSource`.

**Cost.** None.
