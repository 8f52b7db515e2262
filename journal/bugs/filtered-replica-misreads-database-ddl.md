# A filtered replica dropped a database that it does not replicate

**Found by** an independent test of clients and connectors.

**Symptom.** With `replicate-wild-do-table=shop%.%`, `USE shop; DROP DATABASE report` on BlipDB dropped the replica's own `report`. `CREATE DATABASE shop_2027` without a default database was skipped.

**Cause.** Filters test the database of the query event. For statements about a database, MySQL logs the named one, with a flag that keeps `mysqlbinlog` from printing `USE`. BlipDB logged the default one.

**Fix.** `DatabaseStatements` logs the named database, with that flag.

**Cost.** The flag changes the log's bytes, so the fix applies from cluster version 4.

**Test.** `FilteredReplicaTest`.
