# MariaDB computes some accepted expressions differently

**Found by** an independent test of [the list of common functions](follower-computes-mariadb-functions-differently.md).

**Symptom.** Of about 200 expressions in a followed `ADD ... AS (...) STORED`, 27 silently gave other values than on MariaDB 10.11. A MariaDB replica differs too.

| Kind | Example | MariaDB | BlipDB |
|---|---|---|---|
| The text of a computed number | `CONCAT(ROUND(f, 2))` of a `DOUBLE`; `CONCAT(IF(i > 0, x, i))` with a `DECIMAL` | 2.50; -5.000 | 2.5; -5 |
| A number and a string | `GREATEST(i, '3')` | 125 | 3 |
| A `TIME` operand | `EXTRACT(HOUR FROM h)` | -1 | -25 |
| A temporal fraction | `CAST(m AS SIGNED)` | 20241231235959 | 20250101000000 |
| Text in the connection's collation | `CONCAT(i) = '125 '` | 1 | 0 |
| Others | `LPAD(s, 12, '')`; `HEX(2.5e0)`; `y IN (24, 99)` of a `YEAR` | NULL; 3; 1 | empty; 2; 0 |

**Cause.** `ReplicatedExpressions` judged a function by its name and accepted every operator, while the differences depend on the operands' types.

**Rejected.** Rules for the kinds of the first 130 expressions would have missed three kinds that the next 70 showed, so a list of exceptions is no fix.
Refusing every expression would stop common statements that give equal rows.

**Fix.** `CommonSignatures` lists the accepted operand types of each function and operator. Any other signature stops a follower, or is error 1235 in the `MARIADB` dialect.

**Check.** Random expressions of depth 1 to 3 over 21 columns were added to a filled table on a real node and on MariaDB 10.11. The first 27,000 found four more kinds, now unlisted:
`REPLACE` with a NULL replacement, `TRIM` across character sets, ties of text in `GREATEST`, and an unsigned count in `SUBSTRING_INDEX`.
Of 12,000 fresh ones, 5,562 were accepted and equal, 6,094 refused, 344 failed, and none differed. That is a sample, and no proof.

**Test.** `SourceDialectTest.storedColumnHasTheValueOfMariaDbOrReplicationStops`.

**Cost.** More statements with implicit conversions stop although their rows would be equal.
