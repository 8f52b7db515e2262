# A malformed time gets another value than in MySQL

**Found by** a comparison with MySQL for [the fix of `LOAD DATA`](bug-load-data-substitutes-other-values.md). Still open.

**Symptom.** `CAST(':10' AS TIME)` is NULL instead of `00:10:00`. Outside strict mode, `'4294967295'` is stored as `838:59:59` instead of `00:00:00`.

**Cause.** `TemporalParser` requires an hour, and limits a number to 31 bits before it checks its minutes and seconds.

**Not fixed.** The first fix changed only the values that statements write. A change of the parser would also change generated columns and functional indexes that earlier releases have stored.

**Test.** The cases of `malformed_time_gets_other_value` in `SessionKnownIssuesTest`, which are expected to fail.
