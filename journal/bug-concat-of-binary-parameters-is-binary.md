# CONCAT of binary parameters returns bytes

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** With server-side statements and `setBinaryStream`, `SELECT CONCAT(?, ?)` returns bytes. MySQL returns text. Stored in a `latin1` column, the result is not converted from the connection's character set.

**Cause.** `ParameterDerivation.deriveText` derives no type if there are several operands and all are placeholders.

**Test.** `SqlKnownIssuesTest.concatenationOfStreamParametersIsText`.
