# An operand of OR was evaluated without its guard

**Found by** an independent test of queries.

**Symptom.** `(k.kind = 'json' AND JSON_EXTRACT(s.body, ...) > 1) OR (...)` gave 3141 for a row of another kind.

**Cause.** The planner derived a condition on `s` alone, which lacks the test of `k`. A condition that is moved into a view's join had the same fault.

**Fix.** Such an `ImpliedCondition` lets a row pass if it raises an error or a warning. The written condition then decides.

**Rejected.** Deriving only terms that cannot fail: in a strict write, even `s.body > 1` can.

**Tests.** `QueryComparisonTest.operandOfADisjunctionIsEvaluatedOnlyAfterItsGuard`, the script `guarded-expressions.sql`.

**Cost.** One small allocation for each evaluation. Not measured.
