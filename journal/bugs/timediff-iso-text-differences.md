# TIMEDIFF accepts malformed text with a T

**Found by** an independent test of the [fix of such text](timediff-rejects-iso-text.md), which caused it.

**Symptom.** Beside a DATETIME, `TIMEDIFF` gives a difference for `'2026-03-04T'` and `'0000-00-00T00:00:00'`, where MySQL 8.4 gives NULL.
For a literal with a `T` and a fraction, the text of the result has that fraction, which MySQL omits.

**Cause.** `ParameterValue.normalizeIsoText` rewrites every text with a `T` that parses as a date, and the result takes the literal's scale.

**Open.** No fix was tried. The earlier fix stays, since without it well-formed text gives NULL.

**Test.** `ConversionComparisonTest.timeDifferenceOfUnusualIsoTextHasTheTextOfMySql`, expected to fail.

## Closed

Only a nonzero date with one `T` and an hour is rewritten. MySQL drops the fraction after a `T` and keeps it after a space; BlipDB always keeps it. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
