# Writes through a definer view bound CURRENT_USER() to the invoker

**Found by** an independent test of access control.

**Symptom.** With `WHERE owner = CURRENT_USER()` in a definer view, `SELECT` returned the definer's row, but `UPDATE` and `DELETE` changed the invoker's.

**Cause.** A write merges the view into the statement's own scope, and the definer was looked up only in the scopes of expanded views. The check option was bound with no account at all.

**Fix.** `BlockScope` takes the definer from the view whose expressions it is binding. That covers the condition and computed columns. The check option and
the condition of REPLACE use the same `DefinerFunctions`. In the statement's own expressions, and in an invoker view, the function remains the session's account.

**Elsewhere.** `mysql.user` in a definer view had the same mistake; see [the smaller checks](privilege-check-differences.md). `NEXTVAL` and the row filters of
`information_schema` in a definer view still use the invoker. They were not compared with MariaDB or MySQL.

**Test.** `ViewWriteAccessTest`.

**Cost.** None at execution.
