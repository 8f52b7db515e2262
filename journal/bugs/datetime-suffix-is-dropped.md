# The suffix of a date and time is dropped

**Found by** an independent test of the operator's tools.

**Symptom.** `sold_at = '2026-01-02 03:04 PM'` matches 03:04 in the morning, and `LOAD DATA` drops offsets such as `+01` and `-0500` with a warning. For MySQL these values are invalid.

**Cause.** `TemporalParser` treated all trailing text as a truncation.

**Fix.** As in MySQL, a space after the hour or minute, or a sign after the seconds that starts no `+hh:mm`, makes the value invalid.
So do the offset `-00:00`, and anything but a fraction after the compact form, even a space. As a `TIME`, such text is its first field: `00:20:26` for the year 2026.
[Earlier stored expressions](cast-pads-conditional-branch.md) keep their values. A query can still read those from a functional index, if the row was written outside strict mode.

**Tests.** `QueryComparisonTest.dateTimeWithAnInvalidSuffixIsNotTruncated`, `ConversionComparisonTest.textIsReadAsTheDateAndTimeOfMySql` and `GeneratedTextTest.onlyAnEarlierColumnKeepsAChangedConversion`.

**Cost.** Text that release 0.2.0 accepted, such as `'20260102 '`, is now refused, also as the expression of an earlier default.
