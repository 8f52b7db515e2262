# An index range evaluated an operand of OR that no row reaches

**Found by** an independent test of the derived parameter types.

**Symptom.** A prepared `UPDATE ... WHERE ? = '' OR id = ?` with two empty strings gave 1292.

**Cause.** The range of each operand was computed before the scan, which converted the second parameter.

**Fix.** If computing the range of an operand of `OR` fails on invalid data, `KeyRanges` widens it to the prefix that is known. The condition is always evaluated on these rows, and raises the error if one reaches the operand.

**Tests.** `QueryComparisonTest.emptyParameterOfAnOptionalFilterIsNotConverted`, `invalidOperandOfADisjunctionFailsOnlyIfARowEvaluatesIt`.

**Cost.** Such a statement scans, and may lock, the wider range.

A query got [a warning](optional-filter-gives-warning.md) for the same conversion.
