# Invalid JSON became the zero date

**Found by** the comparison with MySQL; it was part of `listed_differences_from_mysql`.

**Symptom.** `INSERT IGNORE` of an extracted JSON `null` into a DATETIME stored the zero date, where MySQL stores NULL.

**Cause.** The assignment treated it like invalid text. MySQL stores NULL for an expression and the zero value for a column, which an assignment here cannot distinguish.

**Fix.** Outside strict mode the assignment is error 1235.

**Test.** `WriteStatementTest.jsonNullDoesNotBecomeTheZeroDate`.

**Cost.** A statement fails that MySQL completes with a warning.
