# A date and time with a T is misread

**Found by** an independent test of the fixes of queries.

**Symptom.** `CONVERT_TZ`, `TIMESTAMP` and `UNIX_TIMESTAMP` drop the fraction of the literal `'2026-01-02T03:04:05.123'`. As a parameter of `TIME`, it gives `00:20:26`.
`TIME('20260102T030405')` is `838:59:59`, and a `TIME` column refuses that text. MySQL keeps the fraction, and gives `03:04:05`. Release 0.2.0 has the bug.

**Cause.** `TemporalParser.parseTime` tries a date only for text with a space or 12 leading digits, and otherwise reads the first field as a time.
`FractionScales.getDateScale` takes the scale from that time. MySQL also tries a date for the compact form and for a parameter.

**Fix.** `parseTime` also tries the compact form with `T`. The scale of a date comes from the date. A text placeholder with a `T` is read as a date first in `TIME`, `CAST`, `HOUR`,
`MINUTE`, `SECOND`, `MICROSECOND`, `EXTRACT` and `TIME_FORMAT`, but not in `TIME_TO_SEC`, as in MySQL. A `TIME` literal with a date is error 1525. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their results.

**Not copied.** MySQL reads any such placeholder as a date if it can, so `HOUR(?)` is 0 for `'03:04:05'`, the date 2003-04-05. That is a [listed difference](../../docs/compatibility.md#expressions-and-functions).

**Tests.** `ConversionComparisonTest` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`. Together with the [fix of suffixes](datetime-suffix-is-dropped.md),
25,830 generated cases were compared with MySQL 8.4: 4,450 became equal, none stopped being equal, and 882 still differ.

**Cost.** A view of an earlier release with a literal such as `TIME '2026-01-02 03:04:05'` now fails. Speed was not measured.
