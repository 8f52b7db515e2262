# JSON_TABLE rounds a numeric string for an integer column

**Found by** an independent test of clients.

**Symptom.** The JSON string `"1.5"` is 2 in an INT column of `JSON_TABLE`, and in `JSON_VALUE(... RETURNING SIGNED)`. MySQL 8.4 applies `ON ERROR`, as it does for `"12 "` and `"1e2"`. Release 0.2.0 has the bug.

**Cause.** `ColumnAssigner.assignJsonScalar` converted a string as an `INSERT` does.

**Fix.** For an integer or a YEAR, it accepts only leading whitespace, a sign and digits. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their results,
so a query can still read the rounded number from an earlier functional index.

**Tests.** `ConversionComparisonTest.jsonStringIsAnIntegerOnlyIfItHasNoOtherCharacter` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`.

**Cost.** One more match of a pattern for each such string. Speed was not measured.
