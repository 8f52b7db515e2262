# A parameter of a conditional is converted where MySQL keeps it

**Found by** an independent test of the fixes of queries.

**Symptom.** `SELECT IF(id = 1, ?, details)` returns `'[1,2]'` as `[1, 2]`, as do `COALESCE` and `GREATEST`. `FORMAT(IF(id = 1, ?, sold_on), 2)` with 5 is NULL, not `5.00`, and so is such a length of `LEFT`.
`CAST` to text pads `'2'` beside a DECIMAL, and `DATE_FORMAT` loses a date beside a TIME. Release 0.2.0 agreed with MySQL.

**Cause.** `ParameterConversions` converts the parameter to the type of the other branch. MySQL does so only if the reader of the conditional asks for that type.
The [exceptions](text-parameter-of-conditional-is-converted.md) do not cover these readers.

**Fix.** A `DeferredValue` keeps the client's value. If `IF` or `CASE` of a temporal type is read as a number, or as the other of date and time, that value is converted
directly where it is invalid for the derived type, or a number read as a number. `CAST` to text keeps the branch's scale. `GREATEST`, `LEAST` and `LIKE` keep JSON text.
A date without a time is read as the number YYYYMMDD, also if it was sent as 240105 or beside a DATETIME. `BETWEEN` and `IN` read their operand as a number if all other values are numbers.

**Rejected.** Always converting the client's value: `IF(c, ?, day) + 0` with `'2024-01-07'` gave 2024, where MySQL gives 20240107.

**Still open.** JSON text is normalized in a select item and in `LENGTH`. Keeping it as text would report the item as a string, which drivers do not parse as JSON.
`COALESCE`, `IFNULL` and the operand of `CASE` still pass through the derived type, and text beside a number is converted before `LENGTH` or a date function reads it.
Of 20,304 generated cases with server-side statements, 207 are right in release 0.2.0 and wrong now, all of these kinds or text beside a `BIT` column in a select item.
Read as a number, `IF(c, ?, day)` with 240105101112 lacks the century that MySQL adds.
A DATETIME string beside a TIME is read as its year.
MySQL also widens `COALESCE(column, ?)` to the parameter's derived type, so its text of a `BIT`, DECIMAL or FLOAT column differs (`columnBesideANullParameterHasTheTextOfMySql`). No fix was tried for that.

**Tests.** `ParameterComparisonTest` and `ConversionComparisonTest.parameterOfATemporalConditionalIsComparedWithListedNumbers`. For the open cases, `SqlKnownIssuesTest.textParameterBesideJsonIsSelectedUnchanged` and `parameterOfAConditionalIsConvertedOnlyToTheTypeOfItsReader`.

**Cost.** Such a parameter is parsed once more. Speed was not measured.

## Closed

Error 1235 refuses a parameter that is no value of the derived type, selected JSON text that is not normalized, a temporal conditional with a parameter that is read as a number, and `COALESCE` of a parameter and a `BIT` or DECIMAL as text. `LENGTH` reads a parameter as text. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
