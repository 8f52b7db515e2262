# Two comparisons of JSON text differ from MySQL's

**Found by** an independent test of the fixes of queries.

**Symptom.** With a `utf8mb4_bin` index on the text, `details->>'$.name' = @name` finds both `Ann` and `ann`. MySQL finds both only without the index.
`login IN (SELECT name ... UNION SELECT details->>'$.name' ...)` misses the `_bin` value `bob` if the first operand has `BOB`. Release 0.2.0 agreed with MySQL in both.

**Cause.** JSON text is now [coercible](json-text-compares-case-sensitively.md), so the variable's or the column's collation prevails, and the `UNION` removes `bob` as a duplicate.
MySQL appears to substitute the indexed column for the expression, and to compare with each operand of the `UNION`. With a literal in place of the JSON text, 0.2.0 misses the row too.

**Fix.** In the comparisons with constants for which MySQL substitutes the column, the text takes that column's collation and coercibility.
A `UNION` of strings under `IN` keeps its duplicates, and `IN` tests each operand separately if that changes the collation.

**Rejected.** Keeping the duplicates under `<= ANY` too: MySQL's answer then agrees in the select list, but no longer in `WHERE`.

**Tests.** `QueryComparisonTest.indexedJsonTextIsComparedWithAVariableInTheCollationOfItsIndex`, `indexedColumnReplacesJsonTextOnlyWhereMySqlSubstitutesIt`
and `stringIsComparedWithEachOperandOfAUnion`.

**Cost.** As in MySQL, adding an index can change which rows match. Such a `UNION` buffers its duplicates; not measured.

What remains is the [known issue](../../docs/known-issues.md) `json_text_comparison_differences`.

## Closed

A subquery or an operand of a set operation now drops an `ORDER BY` without `LIMIT` above a `UNION`, after binding it for its errors, so `IN` sees the operands.
In the other three cases MySQL counts one or two rows, by `IGNORE INDEX` or the connection's character set, and BlipDB's count depends on neither. `PlanDependentAnswerTest` asserts both
answers. `NO_MERGE` alone did not change MySQL's answer for the derived table.
