# A cast of BIT to ascii is NULL

**Found by** an independent test of [a related fix](cast-of-conditional-bit-is-unchecked.md).

**Symptom.** `CAST` or `CONVERT` to `ascii` of a `BIT` value with a byte above 127 gives NULL, where MySQL accepts the byte.

**Cause.** `Casts.toCharacters` validates bytes in every character set, but MySQL accepts any byte as `ascii`. The related fix extended that validation to `IF(id = 1, ?, flags)`,
which gave `?` for `ascii` before, as a `utf8mb4` client of MySQL receives it. It stays, because it corrects the more common casts to `utf8mb4` and `utf8mb3`.

**Tried and undone.** A query got `?` for each such byte. The selected value and its `LENGTH` then agreed with MySQL, but `HEX` gave `3F` instead of `C8`, and the value was equal to `'?'`.
`CONCAT` with a `utf8mb4` column and a second `CONVERT`, which are NULL in MySQL, became wrong too. That replaces a NULL and a warning with plausible wrong values. A fix needs text values that can hold invalid bytes.

Cost: none, since nothing changed.

**Test.** `SqlKnownIssuesTest.castToAsciiAcceptsANonAsciiByte`.

## Closed

A byte above 127 as `ascii` is error 1235, also from a hexadecimal literal. See [the table of refusals](../refused-operands.md), and `OperandComparisonTest`.
