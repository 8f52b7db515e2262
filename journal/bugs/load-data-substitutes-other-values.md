# LOAD DATA substitutes other values for invalid fields

**Found by** the developers of related fixes, and reproduced by an independent test.

**Symptom.** `LOAD DATA` stores the first member for a missing `NOT NULL` `ENUM` field, where MySQL stores `''`, and other values for the times `1e3`, `:10` and `99999999999`.

**Cause.** A missing field got the implicit default of its type, and `TemporalParser` reads malformed times unlike MySQL. The times become `00:00:01`, `00:00:00` and `838:59:59`, and in MySQL `00:00:00`, `00:10:00` and `00:00:00`.

**Fix.** A missing field gets the same substitute as an invalid NULL. Text that a statement writes to a `TIME` column follows MySQL's rules for an exponent, a missing hour and a first field above 32 bits.
`CAST`, `ALTER TABLE` and generated columns are unchanged, because earlier releases have stored and indexed their results.

**Test.** `LoadDataComparisonTest`.

**Cost.** As in MySQL, a strict `INSERT` of `'1e3'` now stores midnight instead of failing.
