# Invalid bytes of a parameter are replaced

**Found by** an independent test of the fixes of queries.

**Symptom.** With a `utf8mb4` column and the binary parameter 0xFF, `SET note = COALESCE(?, note)` and `SET note = CONCAT(note, ?)` store U+FFFD. MySQL gives 1366. `IFNULL(?, name)` also stores U+FFFD in a `BLOB`, where MySQL stores the byte. `SET note = ?` is right.

**Cause.** `ParameterConversions.convertBytes` leaves invalid bytes binary. The function then converts them to the text of its other operand, without the check that a literal gets.

**Fix.** Such a parameter has the type `SqlType.MALFORMED_TEXT`, which is as strong as a column. The result is binary, so a text column refuses it and a `BLOB` keeps it.
Any other bytes that a function returns as text, as in `CONCAT(note, UNHEX('FF'))`, are validated by `Coercions.coerceResult`. The expressions of tables keep their results.
Validating every `_binary` literal was tried and undone: MySQL accepts an invalid one in an index lookup or `IS_UUID`.

**Tests.** `invalidBytesOfAParameterAreNotStoredAsText` and `invalidBytesBesideTextAreStoredInABlob` in `ParameterComparisonTest`.

Cost: `REPLACE(note, 'a', ?)` and `IF(c, UNHEX('FF'), note)` give 3854 for invalid bytes, which MySQL returns.
