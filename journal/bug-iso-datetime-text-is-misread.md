# A date and time with a T is misread

**Found by** an independent test of the fixes of queries. **Open.** No fix was tried.

**Symptom.** `CONVERT_TZ`, `TIMESTAMP` and `UNIX_TIMESTAMP` drop the fraction of the literal `'2026-01-02T03:04:05.123'`. As a parameter of `TIME`, it gives `00:20:26`.
`TIME('20260102T030405')` is `838:59:59`, and a `TIME` column refuses that text. MySQL keeps the fraction, and gives `03:04:05`. Release 0.2.0 has the bug.

**Cause.** `TemporalParser.parseTime` tries a date only for text with a space or 12 leading digits, and otherwise reads the first field as a time.
`FractionScales.getDateScale` takes the scale from that time. MySQL also tries a date for the compact form and for a parameter.

**Tests.** `isoLiteralKeepsItsFraction` and `isoTextGivesItsTimeOfDay` in `SqlKnownIssuesTest`.
