# A parameter outside its character set is accepted

**Found by** an independent comparison with MySQL 8.4. **Open**; no fix was tried.

**Symptom.** A statement succeeds, where MySQL gives 3988, if a parameter has a character outside the character set of the compared column or, without one, of the connection.

**Cause.** The conversion of a parameter to its derived character set is not checked. Error 3988 is not implemented.

**Test.** `SqlKnownIssuesTest.parameterOutsideItsCharacterSetIsRefused`.
