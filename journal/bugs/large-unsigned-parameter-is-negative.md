# Connector/J sends a large unsigned parameter as a negative number

**Found by** an independent test of the fixes of queries.

**Symptom.** With server-side statements and a `BigInteger` of 2^63 or more, `hash IN (?, 1)` and `hash = COALESCE(?, hash)` miss their row, and `SET hash = IF(id = 1, ?, hash)` gives 1264. Release 0.2.0 does the same.

**Cause.** The driver takes the sign from the type that `PREPARE` reports. MySQL reports these as unsigned. BlipDB reported an operand as signed, and unified an unsigned column and a literal to DECIMAL.

**Fix.** As in MySQL, a placeholder of a comparison, `FIELD` or conditional, or the divisor of `MOD` or `DIV`, is reported as unsigned if the first operand with a type is a BIGINT UNSIGNED or BIT(64).

**Still open** for other arithmetic, because the driver would [wrap the negative amount](negative-parameter-wraps.md) of `balance + ?` without an error.
The driver takes the unsigned flag only from the reported type, so the server receives the same bytes for a `BigInteger` of 2^64 - 3 and a `Long` of -3. One of them must be wrong. MySQL loses the negative one.

**Tests.** `parameterAboveTheSignedRangeKeepsItsValue` in `ParameterComparisonTest` and, for the open cases, in `SqlKnownIssuesTest`.

**Cost.** In these positions `setObject` now wraps a negative number, as it does for MySQL.

## Closed

The driver sends the same bytes for both numbers, so no server can get both right. MySQL computes `? MOD hash` wrongly for -3, and BlipDB for a `BigInteger` of 2^64 - 3. A `BigDecimal` is right. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
