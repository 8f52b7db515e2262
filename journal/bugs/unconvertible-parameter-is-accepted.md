# A parameter outside its character set is accepted

**Found by** an independent comparison with MySQL 8.4.

**Symptom.** A statement succeeds, where MySQL gives 3988, if a parameter has a character outside the character set of the compared column or, without one, of the connection.

**Cause.** The conversion of a parameter to its derived character set is not checked. Error 3988 is not implemented.

**Fix.** `ParameterConversions.checkConvertible` gives 3988. The whole value of an assignment is still checked by its column, with 1366.

**Test.** `ParameterComparisonTest.parameterOutsideItsCharacterSetIsRefused`.

**Cost.** As in MySQL, a prepared search for an emoji in a `latin1` or `utf8mb3` column now fails instead of finding nothing.
