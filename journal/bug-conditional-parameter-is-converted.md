# A parameter of a conditional is converted where MySQL keeps it

**Found by** an independent test of the fixes of queries. **Open.**

**Symptom.** `SELECT IF(id = 1, ?, details)` returns `'[1,2]'` as `[1, 2]`, as do `COALESCE` and `GREATEST`. `FORMAT(IF(id = 1, ?, sold_on), 2)` with 5 is NULL, not `5.00`, and so is such a length of `LEFT`.
`CAST` to text pads `'2'` beside a DECIMAL, and `DATE_FORMAT` loses a date beside a TIME. Release 0.2.0 agreed with MySQL.

**Cause.** `ParameterConversions` converts the parameter to the type of the other branch. MySQL does so only if the reader of the conditional asks for that type.
The [exceptions](bug-text-parameter-of-conditional-is-converted.md) do not cover these readers.

**Not fixed.** No fix was tried. The conversions stay, because commoner statements such as [`COALESCE(?, day)`](bug-number-parameter-beside-date-is-text.md) need them.

**Tests.** `SqlKnownIssuesTest.textParameterBesideJsonIsSelectedUnchanged`, `numberParameterBesideADateStaysANumberForANumericArgument` and
`parameterOfAConditionalIsConvertedOnlyToTheTypeOfItsReader`.
