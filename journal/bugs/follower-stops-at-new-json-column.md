# A follower stopped at a new virtual column over JSON

**Found by** an independent test of the [comparison of virtual columns](followed-virtual-column-differs.md).

**Symptom.** `ALTER TABLE ... ADD name TEXT AS (JSON_VALUE(details, '$.name'))`, MariaDB's usual way to index JSON, stopped a follower if the table had rows, even equal ones.
So did widening such a column, and adding a virtual column that reads it.

**Cause.** The check judged only the expression, including those of generated operands.

**Fix.** For `JSON_VALUE` and `JSON_UNQUOTE(JSON_EXTRACT())` with a path of member names, `ExtractedMember` compares each row's result with the member's text, which MariaDB returns.
A comparison of 456 combinations of document, function and column type with MariaDB 10.11 found two further differences, which also stop: an escaped letter in a name, and an unpaired surrogate.
A generated operand is no longer checked again.

**Cost.** One scan of the table for each such column, which was not timed. `JSON_VALUE` of `null` is assumed to be `NULL`, as in 10.11.
Array paths and other unlisted functions, such as `DATE_FORMAT`, still stop even if the values are equal.

**Tests.** `MariaDbFollowerTest.newVirtualColumnWithEqualJsonMembersIsFollowed`, `newVirtualColumnWithAnotherJsonMemberStopsReplication` and `newVirtualColumnOverAnEscapeThatMariaDbMisreadsStopsReplication`.
