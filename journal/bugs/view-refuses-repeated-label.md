# A view cannot select one expression twice

**Found by** an independent test of the fixes of queries.

**Symptom.** `CREATE VIEW report AS SELECT id + 1, id + 1 FROM seat` gets error 1060. MySQL and MariaDB accept it, so it stops a follower.

**Cause.** `CreateViewStatement` generates a name for an invalid label, but not for a repeated one.

**Fix.** `ViewLabels` generates MySQL's names, such as `Name_exp_id + 1`, which become aliases. A follower of MariaDB generates that server's `My_exp_id + 1`,
except for a label that repeats a column of a wildcard, which gets MySQL's name.

**Test.** `NameResolutionComparisonTest.viewGetsDistinctNamesForRepeatedLabels`, and a case of `SourceDialectTest`.

**Cost.** `CREATE VIEW` plans its query once more.
