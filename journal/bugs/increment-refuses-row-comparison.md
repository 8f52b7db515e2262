# An increment refuses a comparison of rows

**Found by** an independent test of clients.

**Symptom.** `UPDATE sale SET version = version + 1 WHERE id = 1 AND (state, version) = (1, 0)` gets 1241, as does any such increment under a `CHECK` that compares rows. Release 0.2.0 has the bug.

**Cause.** While it looked for a guarded delta, `LinearAnalyzer` bound each operand of a comparison as a scalar.

**Fix.** A comparison of rows is no guard, so the statement is an ordinary update.

**Tests.** `ConversionComparisonTest.incrementAcceptsARowComparison`.

**Cost.** None.
