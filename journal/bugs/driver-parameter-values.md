# A DECIMAL parameter lost digits, and a date with a zero month was refused

**Found by** an independent test of the drivers, and by reading.

**Symptom.** `setBigDecimal` with 35 fractional digits stored 30 in a VARCHAR. A DATE parameter 2024-00-00 gave an error under every `sql_mode`.

**Cause.** `ParameterDecoder` rounded and validated the value before its use was known.

**Fix.** A decimal keeps its digits, like a literal. A date outside the calendar is passed on as text, so the rules of `sql_mode` for strings apply.

**Not changed.** A signed -1 for a BIGINT UNSIGNED gives 1264, as it did on MySQL 8.4 in `INSERT` and `UPDATE`; 2^64 - 1 with the unsigned flag is stored.

**Tests.** `ParameterProtocolTest.decimalIsStoredAsTextWithAllItsDigits`, `dateWithAZeroMonthIsStoredIfTheSqlModeAllowsIt`.

**Cost.** None expected. Not measured.

**Compared afterwards** through both JDBC drivers: 14 values, 9 column types and 4 statements. A string beside a BIT or YEAR column in `COALESCE` is now a number, and 2^64 - 1 is a valid `LIMIT`
(`PreparedParameterTest`). The remaining differences of common values are in `docs/compatibility.md`; in them MySQL drops a fraction, or depends on the driver.
