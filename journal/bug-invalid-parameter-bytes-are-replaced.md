# Invalid bytes of a parameter are replaced

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** With a `utf8mb4` column and the binary parameter 0xFF, `SET note = COALESCE(?, note)` and `SET note = CONCAT(note, ?)` store U+FFFD. MySQL gives 1366. `IFNULL(?, name)` also stores U+FFFD in a `BLOB`, where MySQL stores the byte. `SET note = ?` is right.

**Cause.** `ParameterConversions.convertBytes` leaves invalid bytes binary. The function then converts them to the text of its other operand, without the check that a literal gets.

**Test.** `SqlKnownIssuesTest.invalidBytesOfAParameterAreNotStoredAsText`.
