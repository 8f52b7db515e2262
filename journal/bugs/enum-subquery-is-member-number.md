# An ENUM from a subquery is read as the number of its member

**Found by** an independent test of clients.

**Symptom.** For `blocked ENUM('0', '1')`, `DELETE ... WHERE (SELECT blocked ...) = 1` deletes the rows with `'0'`, and MySQL 8.4 those with `'1'`. `ORDER BY (SELECT state ...)` sorts by number instead of text.
So do a `SET`, `ANY_VALUE` and `FIRST_VALUE`. Release 0.2.0 has the bug.

**Cause.** These results kept the type of their column. In MySQL they are VARCHAR.

**Fix.** `Coercions.convertMembersToText` is applied to scalar and row subqueries, `ANY_VALUE`, `FIRST_VALUE`, `LAST_VALUE` and `NTH_VALUE`. The column of a recursive query is text too.
A subquery without a table or condition keeps the type, as in MySQL. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their results.

**Still open** as `derived_member_is_text`: MySQL keeps the type for `MAX` and for a `UNION` with NULL in a derived table. No fix was tried for those.

**Tests.** `ConversionComparisonTest.memberOfASubqueryOrFunctionIsText` and, for the open cases, `SqlKnownIssuesTest.memberOfADerivedTableKeepsItsNumber`. Of 914 generated cases, 362 became equal to MySQL and 2 still differ.

**Cost.** A query or view that relied on the number gives other results, as it does on MySQL. Speed was not measured.

## Closed

A set operation keeps the type if all its other operands are NULL, and the readers of a derived table see `MIN` or `MAX` of a column with that column's type. Changing the type of the select item itself
was rejected: its own `HAVING` compares the text in MySQL. Tests: `QueryComparisonTest.memberOfADerivedTableKeepsItsNumber`.
