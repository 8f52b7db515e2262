# An invalid ENUM value became the member `''`

**Found by** the comparison with MySQL; it was part of `listed_differences_from_mysql`.

**Symptom.** After `INSERT IGNORE` of `'x'` into `ENUM('', 'box')`, the row had the number 1, where MySQL stores the error value 0.

**Cause.** Values are held as text, which is the same for both.

**Fix.** The assignment is error 1235, like that of the corresponding SET value.

**Test.** `WriteStatementTest.invalidEnumValueDoesNotBecomeTheEmptyMember`.

**Cost.** A statement fails that MySQL completes with a warning.
