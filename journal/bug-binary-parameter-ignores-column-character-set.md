# A binary parameter of CONCAT or UPPER ignores the character set of the column

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** With MariaDB Connector/J's server-side statements and a `latin1` column, `CONCAT(name, ?)` and `name = UPPER(?)` read the bytes 0xC3A9 as `é`. MySQL reads two characters.

**Cause.** `ParameterDerivation.deriveText` gives these placeholders the connection's character set. That came with the fix of [binary parameters](bug-binary-parameter-is-compared-as-bytes.md), which stays because its bug affected columns of every character set.

**Test.** `SqlKnownIssuesTest.binaryArgumentOfAFunctionHasTheCharacterSetOfTheColumn`.
