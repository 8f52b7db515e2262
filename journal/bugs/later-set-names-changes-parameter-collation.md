# A later SET NAMES binary changes the collation of a parameter

**Found by** an independent test of parameters.

**Symptom.** If `SET NAMES binary` follows the preparation of `SELECT ? = 'A'`, the value `'a'` gives 0, where MySQL gives 1. Release 0.2.0 does the same in the binary protocol, but gave 1 for `EXECUTE`.

**Cause.** `PreparedStatement.getParameterCollation` used the current connection collation if its character set had changed. MySQL keeps the type that it derived at the preparation.

**Fix.** A text parameter has the collation of the preparation, unless that is `binary`.

A value that arrives as bytes, as each does in the binary protocol under `SET NAMES binary`, has [a fix of its own](binary-parameter-is-compared-as-bytes.md).

**Test.** `ParameterComparisonTest.parameterKeepsTheCollationOfItsPrepare`.

**Cost.** None expected.
