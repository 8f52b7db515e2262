# A recursive query clamps a value that does not fit its column

**Found by** an independent test of clients.

**Symptom.** With the anchor `0.00`, a running total stops at 9.99, with a warning. In strict mode MySQL 8.4 gives 1264. Release 0.2.0 has the bug.

**Cause.** `RecursiveUnion` assigned the values of a step with the context of the query, which is never strict, and checked only the length of text itself.

**Fix.** In a strict SQL mode, any invalid assignment is an error, also with `IGNORE`, as in MySQL.

**Still open** as `recursive_step_differences`: MySQL also fails for a warning while it evaluates the step, such as a division by zero, and gives a quotient more digits in a DOUBLE or text column. No fix was tried for those.

**Tests.** `ConversionComparisonTest.valueOfARecursiveStepMustFitItsColumn` and, for the open cases, `SqlKnownIssuesTest.recursiveStepHasTheValueOfMySql`.

**Cost.** Such a query now fails, and needs a `CAST` in its anchor. Speed was not measured.

## Closed

The select items of the anchors and steps are now evaluated strictly, and a step's quotient is rounded only by its assignment. Conditions still only warn: which rows evaluate them depends on the plan, and
MySQL accepts `n = 1 AND 1 / (n - 1) IS NULL` but not `n = 1 AND CONCAT(n, 'x') = 1`. Tests: `QueryComparisonTest.recursiveStepHasTheValueOfMySql`.
