# An index lookup does not round a fractional time as MySQL does

**Found by** an independent test of clients. A [listed difference](../../docs/compatibility.md#expressions-and-functions).

**Symptom.** For an indexed `DATETIME`, `SELECT ... WHERE sold_at = '2027-01-02 03:04:02.6'` finds the row of 03:04:03 in MySQL 8.4, and none in BlipDB. So do `TIMESTAMP`, `TIME` and parameters.
With a server-side `LocalTime` parameter of Connector/J, MySQL selects one row of an indexed date column for both `=` and `>`.

**Cause.** MySQL rounds the key of a lookup in a non-unique index, and does not check the condition again. Without an index, with a unique one, and in an `UPDATE`, it finds no `DATETIME` row either.

**Not changed.** MySQL's own answers contradict each other. BlipDB gives that of a scan in every plan.

**Test.** A case of `SqlKnownIssuesTest.statementsOfTheCompatibilityPageHaveTheResultOfMySql`, which is expected to fail.

**Cost.** None, since the code is unchanged.
