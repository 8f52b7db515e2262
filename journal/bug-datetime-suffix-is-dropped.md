# The suffix of a date and time is dropped

**Found by** an independent test of the operator's tools.

**Symptom.** `sold_at = '2026-01-02 03:04 PM'` matches 03:04 in the morning, and `LOAD DATA` drops offsets such as `+01` and `-0500` with a warning. For MySQL these values are invalid.

**Cause.** `TemporalParser` treated all trailing text as a truncation.

**Fix.** As in MySQL, a space after the hour or minute, or a sign after the seconds that starts no `+hh:mm`, makes the value invalid.
[Earlier stored expressions](bug-cast-pads-conditional-branch.md) keep their values. A query can still read those from a functional index, if the row was written outside strict mode.

**Still open** for a suffix of the compact form with `T`, and for trailing spaces (`SqlKnownIssuesTest.dateTimeWithASuffixIsInvalid`). No fix was tried for those.

**Tests.** `QueryComparisonTest.dateTimeWithAnInvalidSuffixIsNotTruncated` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`.

Cost: such text as a `TIME` is NULL, where MySQL reads its year as `00:20:26`.
