# Invalid bytes of a separator are replaced

**Found by** an independent test of the fixes of queries. **Open.** No fix was tried.

**Symptom.** `SET note = CONCAT_WS(CHAR(254), note, note)` stores U+FFFD, as in release 0.2.0. MySQL gives 3854. `LAG(note, 1, CHAR(254))` gives U+FFFD instead of the byte.

**Cause.** The [fix for other arguments](bug-invalid-parameter-bytes-are-replaced.md) does not apply `Coercions.coerceResult` to these two.

**Tests.** `SqlKnownIssuesTest.separatorThatIsInvalidTextIsRefused`.
