# Two comparisons of JSON text differ from MySQL's

**Found by** an independent test of the fixes of queries. **Open.**

**Symptom.** With a `utf8mb4_bin` index on the text, `details->>'$.name' = @name` finds both `Ann` and `ann`. MySQL finds both only without the index.
`login IN (SELECT name ... UNION SELECT details->>'$.name' ...)` misses the `_bin` value `bob` if the first operand has `BOB`. Release 0.2.0 agreed with MySQL in both.

**Cause.** JSON text is now [coercible](bug-json-text-compares-case-sensitively.md), so the variable's or the column's collation prevails, and the `UNION` removes `bob` as a duplicate.
MySQL appears to substitute the indexed column for the expression, and to compare with each operand of the `UNION`. With a literal in place of the JSON text, 0.2.0 misses the row too.

**Not fixed.** No fix was tried. The earlier fix stays, because without it every comparison of a column with JSON text was case-sensitive.

**Tests.** `SqlKnownIssuesTest.indexedJsonTextIsComparedWithAVariableInTheCollationOfItsIndex` and `binaryCollatedColumnIsComparedWithEachOperandOfAUnion`.
