# A later SET NAMES binary changes the collation of a parameter

**Found by** an independent test of parameters. **Open.**

**Symptom.** If `SET NAMES binary` follows the preparation of `SELECT ? = 'A'`, the value `'a'` gives 0, where MySQL gives 1. Release 0.2.0 does the same in the binary protocol, but gave 1 for `EXECUTE`.

**Cause.** `PreparedStatement.getParameterCollation` uses the current connection collation if its character set has changed. MySQL keeps the type that it derived at the preparation. No fix was tried.

**Test.** `SqlKnownIssuesTest.parameterKeepsTheCollationOfItsPrepare`.
