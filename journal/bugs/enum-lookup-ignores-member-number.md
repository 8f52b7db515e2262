# An index lookup does not read text as the number of a member

**Found by** an independent test of the fixes of queries. **Open.**

**Symptom.** For an indexed `ENUM('box', 'aisle')`, MySQL 8.4 can find the rows of `'box'` for `kind = '1'`. BlipDB finds none, as in release 0.2.0.

**Cause.** MySQL builds the key by storing the text in the column, which takes `'1'` as the number of a member, and does not always check the condition again.

**Not changed.** In a comparison of 1,700 statements, MySQL's answer depended on its plan. With a non-unique index and `utf8mb4_general_ci` or `latin1`, a `SELECT` found the row.
With `utf8mb4_0900_ai_ci` or a unique index, only a `MIN` or `MAX` that it answers from the index did. Without an index nothing did. BlipDB gives the answer of a scan in every plan,
since the same condition would otherwise select other rows when an index is added. `kind = 1` selects by number on both.

**Test.** `SqlKnownIssuesTest.indexLookupReadsTextAsTheNumberOfAMember`, which is expected to fail.

## Closed

Not a defect of BlipDB: `PlanDependentAnswerTest.indexedEnumIsComparedWithTextAsText` replaces the expected failure. It asserts that MySQL finds the row only without `IGNORE INDEX`, and BlipDB never.
