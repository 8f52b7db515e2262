# An unconvertible parameter of CONCAT or UPPER is accepted

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** With an `ascii` column and the parameter `é`, `CONCAT(code, ?)` and `code = UPPER(?)` succeed. MySQL gives 1267 and 3854.

**Cause.** `ParameterConversions.checkConvertible` checks these placeholders only against the connection's character set.

**Test.** `SqlKnownIssuesTest.unconvertibleArgumentOfAFunctionIsRefused`.
