# A malformed time gets another value than in MySQL

**Found by** a comparison with MySQL for [the fix of `LOAD DATA`](load-data-substitutes-other-values.md).

**Symptom.** `CAST(':10' AS TIME)` is NULL instead of `00:10:00`. Outside strict mode, `'4294967295'` is stored as `838:59:59` instead of `00:00:00`.

**Cause.** `TemporalParser` requires an hour, and limits a number to 31 bits before it checks its minutes and seconds.

**Fix.** The parser accepts a missing hour and a first field of 32 bits. [Earlier stored expressions](cast-pads-conditional-branch.md) are evaluated under `Version3Rules`, and keep their values.

**Tests.** `timeWithoutAnHourIsCast`, `largeTimeWithInvalidMinutesIsStoredAsMidnight`, `malformedTimeIsComparedAndAdded` and `generatedTimeAcceptsTextWithoutAnHour` in `QueryComparisonTest`.

Cost: each evaluation of a check or an earlier generated column binds a scoped value. Speed was not measured.
