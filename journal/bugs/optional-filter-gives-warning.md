# An optional filter warned about a parameter that no row evaluates

**Found by** the fix of [the same filter in a strict UPDATE](optional-filter-fails-strict-update.md). **Partly fixed.**

**Symptom.** A prepared query with `? = '' OR id = ?` and two empty strings gave a warning, where MySQL gives none.

**Cause.** The range of each operand of `OR` was computed, even if a constant operand already selected all rows.

**Fix.** `KeyRanges` evaluates the constant operands first, and skips the patterns that a true one covers.

**Still open** if the operands restrict different indexes, whose ranges are computed separately.

**Tests.** `operandThatNoRowEvaluatesGivesNoWarning` in `ParameterComparisonTest` and, for two indexes, in `SqlKnownIssuesTest`.

**Cost.** None expected.
