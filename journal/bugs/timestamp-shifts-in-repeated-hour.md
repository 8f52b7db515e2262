# A TIMESTAMP was an hour early when daylight saving ended

**Found by** an independent test of clients and SQL.

**Symptom.** In a session at `Europe/Berlin`, during the second 02:10 of 2024-10-27, `CURRENT_TIMESTAMP` defaults and `'2024-10-27 02:10:00+01:00'` stored the first 02:10.
`at <= NOW()` missed a row that a UTC session had written a minute before.

**Cause.** Each value passed through a local time, which then got the earlier offset.

**Fix.** `LocalTimes` takes the occurrence that the text's offset names, or else the one during which the statement runs, or else the first.

**Rejected.** MySQL 8.4's rules, as measured: a default is exact, an explicit `NOW()` is an hour early, and a comparison matches both occurrences without an index and the
first with one. With only exact defaults, `at <= NOW()` would miss the row just inserted, as it does through MySQL's index.

**Test.** `RepeatedHourTest`.

**Cost.** During that hour, a local time of that hour is stored an hour later than by MySQL, also by an `ALTER TABLE` that a replica repeats. Speed was not measured.
