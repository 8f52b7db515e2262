# CAST to text pads the selected branch of a conditional

**Found by** a comparison with MySQL 8.4 for [the same bug with a parameter](bug-conditional-parameter-is-converted.md). **Open.**

**Symptom.** `CAST(IF(id = 1, 2, price) AS CHAR)` is `'2.00'`, where MySQL gives `'2'`.

**Cause.** Unless a branch is a placeholder, `Casts` formats the value with the scale of the whole conditional.

**Not fixed**, because existing virtual columns and functional indexes with such an expression would change their values. No change was tried.

**Test.** `SqlKnownIssuesTest.castToTextKeepsTheScaleOfTheSelectedBranch`.
