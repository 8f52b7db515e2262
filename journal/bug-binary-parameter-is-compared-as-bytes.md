# A binary parameter is compared with a literal as bytes

**Found by** a comparison with MySQL 8.4 for [a related fix](bug-later-set-names-changes-parameter-collation.md). **Open.**

**Symptom.** `SELECT ? = 'A'` with `_binary 'a'` gives 0, where MySQL gives 1. `LIKE` and `UPPER` differ too.

**Cause.** Only strings and numbers are converted to the derived type. No fix was tried.

**Test.** `SqlKnownIssuesTest.binaryParameterTakesTheCollationOfALiteral`.
