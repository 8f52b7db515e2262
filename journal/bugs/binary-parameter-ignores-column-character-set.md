# A binary parameter of CONCAT or UPPER ignores the character set of the column

**Found by** an independent test of the fixes of queries.

**Symptom.** With MariaDB Connector/J's server-side statements and a `latin1` column, `CONCAT(name, ?)` and `name = UPPER(?)` read the bytes 0xC3A9 as `é`. MySQL reads two characters.

**Cause.** `ParameterDerivation.deriveText` gives these placeholders the connection's character set. That came with the fix of [binary parameters](binary-parameter-is-compared-as-bytes.md).

**Fix.** `TextConversion` finds the column with which a comparison or string function combines the placeholder's text. Bytes are read in its character set.
As in MySQL, they keep the connection's in a `CONCAT` without a column or with a Unicode one.
MySQL 8.4.2 cannot prepare `CONCAT(name, ?)` for a `latin1` column (1267). The driver then sends a literal, whose result BlipDB now gives.

**Test.** `ParameterComparisonTest.binaryArgumentOfAFunctionHasTheCharacterSetOfTheColumn`.

Cost: `PREPARE` resolves such columns once more. Speed was not measured.
