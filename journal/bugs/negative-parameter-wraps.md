# Connector/J sent a negative parameter as a large unsigned number

**Found by** an independent test of queries and parameters.

**Symptom.** With `setObject(1, -3)`, `YEAR(day) > ?` matched nothing, and `SET balance = balance + ?` added 4294967293.

**Cause.** Since parameters have derived types, `PREPARE` reported these as unsigned, and the driver then sends the same bits with the unsigned flag.

**Fix.** Only a whole value for a BIGINT UNSIGNED, a BIT(64) or a row count is reported as unsigned.

**Rejected.** Reporting all as signed: the driver then sends a `BigInteger` above 2^63 as a negative number, and `WHERE id = ?` misses its row.

**Tests.** `QueryComparisonTest.negativeParameterKeepsItsSign`.

**Cost.** In those remaining positions the driver still wraps a negative number, as it does for MySQL. As an arithmetic operand, a `BigInteger` above 2^63 arrives as negative, as in release 0.2.0; a `BigDecimal` does not.
