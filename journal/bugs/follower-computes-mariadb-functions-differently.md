# A replicated ALTER TABLE evaluated an expression by other rules

**Found by** an independent test of replication.

**Symptom.** A followed `ADD d TEXT AS (JSON_VALUE(...)) STORED` gave NULL where MariaDB stored 600 characters, and `'true'` for its `'1'`. `REGEXP_REPLACE`
differed too, and so did `MONTHNAME`, `WEEK` and `/` under a setting of the source's session. A MariaDB replica differed in the same way.

**Cause.** The checks judged how a result is converted to its column, and trusted every deterministic function.

**Fix.** `ReplicatedExpressions` collects what a statement computes for existing rows: new stored columns and defaults, the stored columns whose operands it converts, and
the generated columns that these read. With MariaDB on the other side, only listed functions pass. A follower also stops at whatever reads a setting.

**Rejected.** A list of the functions that differ: the next one would again differ silently. Applying the source's settings: the log has neither
`default_week_format` nor `div_precision_increment`.

**Tests.** `SourceDialectTest`: the cases under "Expressions that an ALTER TABLE evaluates". `ReplicaEqualityTest`.

**Cost.** Many such statements would have given equal rows, such as a division under the default setting or `JSON_VALUE` of short strings, and now stop. The listed
functions were not compared on every input. A virtual column stores nothing, and answers by MySQL's rules as after a dump.
