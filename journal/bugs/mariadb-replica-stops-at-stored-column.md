# A MariaDB replica stops at a stored column

**Found by** an independent test of the fixes of queries.

**Symptom.** In the `MARIADB` dialect, `code CHAR(9), upper_code VARCHAR(9) AS (UPPER(code)) STORED` is accepted, and stops the replica with 1901. So does `EXTRACT(WEEK FROM sold_on)`. With a `VARCHAR` operand, the replica continues.

**Cause.** MariaDB refuses to store an expression that depends on a session setting, here `PAD_CHAR_TO_FULL_LENGTH` or `default_week_format`. BlipDB does not check that rule.

**Fix.** In that dialect, `MariaDbGenerations` refuses a new stored or indexed column that depends on these settings, or on an unsigned subtraction, the locale or the rounding of a time. The rules were compared with MariaDB's answers to random definitions.

**Cost.** Such a statement is error 1235, and no longer stops the replica.

**Tests.** `ReplicaEqualityTest`.
