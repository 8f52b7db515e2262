# CONCAT of binary parameters returns bytes

**Found by** an independent test of the fixes of queries.

**Symptom.** With server-side statements and `setBinaryStream`, `SELECT CONCAT(?, ?)` returns bytes. MySQL returns text. Stored in a `latin1` column, the result is not converted from the connection's character set.

**Cause.** `ParameterDerivation.deriveText` derives no type if there are several operands and all are placeholders.

**Fix.** The placeholders of `CONCAT` and `CONCAT_WS` are text in the connection's character set, unless another operand is binary.

**Test.** `ParameterComparisonTest.concatenationOfStreamParametersIsText`.

Cost: such a parameter is decoded and encoded once. Speed was not measured.
