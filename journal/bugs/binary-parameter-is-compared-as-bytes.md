# A binary parameter is compared with a literal as bytes

**Found by** a comparison with MySQL 8.4 for [a related fix](later-set-names-changes-parameter-collation.md).

**Symptom.** `SELECT ? = 'A'` with `_binary 'a'` gives 0, where MySQL gives 1. `LIKE` and `UPPER` differ too.

**Cause.** Only strings and numbers are converted to the derived type.

**Fix.** A derived type has the character set of the first operand beside the placeholder, also in `LIKE`. In `CONCAT` with text, `UPPER` and `LOWER` it has that of the connection.
Bytes that are valid in it become text. Other bytes, and the arguments of other functions, stay binary, so that no byte is lost.

**Test.** `ParameterComparisonTest.binaryParameterTakesTheCollationOfItsContext`.

**Cost.** Such a parameter is decoded and encoded once. Speed was not measured.
