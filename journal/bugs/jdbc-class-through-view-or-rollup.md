# JDBC returned other classes for a view's JSON and a TINYINT(1) under ROLLUP

**Found by** an independent test of the drivers.

**Symptom.** MariaDB Connector/J returned `byte[]` and a Boolean.

**Cause.** Both were described as table columns. MySQL describes a key of `ROLLUP` as computed, and the JSON of a merged view as text.

**Fix.** A key of `ROLLUP` has no origin, and an origin records whether its table is merged. `ALGORITHM=TEMPTABLE`, or `DISTINCT` in the enclosing query, makes MySQL report binary again; that is not reproduced.

**Tests.** `QueryComparisonTest.driverReturnsTheClassThatItReturnsForMySql`, `ComputedColumnMetadataTest`.

**Cost.** None expected.
